/**
 * The forkline command. Its subcommands are in packages by job; none is loaded unless it is run.
 */
@NullMarked
package dev.forkline.cli;

import org.jspecify.annotations.NullMarked;
