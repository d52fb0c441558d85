/** A cluster of processes on this machine, kept in one directory. */
@NullMarked
package dev.forkline.cli.local;

import org.jspecify.annotations.NullMarked;
