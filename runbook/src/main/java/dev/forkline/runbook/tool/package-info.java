/**
 * A tool's definition: its effect, endpoint, credentials and limits. It knows nothing of runbooks,
 * and makes no request.
 */
@NullMarked
package dev.forkline.runbook.tool;

import org.jspecify.annotations.NullMarked;
