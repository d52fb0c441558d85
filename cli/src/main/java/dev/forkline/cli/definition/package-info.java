/** Commands for files of tools and runbooks. */
@NullMarked
package dev.forkline.cli.definition;

import org.jspecify.annotations.NullMarked;
