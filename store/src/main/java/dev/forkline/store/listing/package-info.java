/** What a list of workflows asks for, and the rows that it gets. */
@NullMarked
package dev.forkline.store.listing;

import org.jspecify.annotations.NullMarked;
