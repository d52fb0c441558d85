/** Commands that start, show and steer workflows. */
@NullMarked
package dev.forkline.cli.workflow;

import org.jspecify.annotations.NullMarked;
