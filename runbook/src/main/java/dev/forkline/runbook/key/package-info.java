/** What can be told of a shared idempotency key without evaluating it. */
@NullMarked
package dev.forkline.runbook.key;

import org.jspecify.annotations.NullMarked;
