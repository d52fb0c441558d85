/** How a store says that it is damaged, or that its disk fails. */
@NullMarked
package dev.forkline.store.failure;

import org.jspecify.annotations.NullMarked;
