/** Setting up and running one node, as on a real machine. */
@NullMarked
package dev.forkline.cli.node;

import org.jspecify.annotations.NullMarked;
