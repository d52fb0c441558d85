/** HTTP tools that keep state, misbehave on purpose, and record every call. */
@NullMarked
package dev.forkline.faults.tools;

import org.jspecify.annotations.NullMarked;
