/**
 * CEL expressions over JSON values, and the parts of those values that each one reads.
 *
 * <p>It promises that an expression gives the same answer on a value as on that value cut down to
 * its {@link dev.forkline.runbook.json.Usage}. It knows nothing of steps or tools.
 */
@NullMarked
package dev.forkline.runbook.expression;

import org.jspecify.annotations.NullMarked;
