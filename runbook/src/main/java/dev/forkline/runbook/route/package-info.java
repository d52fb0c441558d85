/** The definitions that start a runbook for an alert. */
@NullMarked
package dev.forkline.runbook.route;

import org.jspecify.annotations.NullMarked;
