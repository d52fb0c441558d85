/** Blocking HTTP/2 calls for virtual threads. */
@NullMarked
package dev.forkline.bench.http;

import org.jspecify.annotations.NullMarked;
