/** What the demo shows in the terminal. */
@NullMarked
package dev.forkline.bench.demo;

import org.jspecify.annotations.NullMarked;
