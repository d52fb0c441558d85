/** The files to which large values are appended, and the snapshots that link to them. */
@NullMarked
package dev.forkline.store.history;

import org.jspecify.annotations.NullMarked;
