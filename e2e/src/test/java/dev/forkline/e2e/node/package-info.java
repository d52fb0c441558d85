/** What an operator does to nodes, and the machines that they are put on. */
@NullMarked
package dev.forkline.e2e.node;

import org.jspecify.annotations.NullMarked;
