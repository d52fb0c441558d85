/** The one file that says what a node is. A file that would expose plain TCP is refused. */
@NullMarked
package dev.forkline.transport.config;

import org.jspecify.annotations.NullMarked;
