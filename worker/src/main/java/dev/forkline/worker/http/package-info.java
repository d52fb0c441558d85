/**
 * Sends one HTTP/1.1 request at most once, and says exactly how far it got. It never retries,
 * follows a redirect or queues, and a write never goes out on a connection that was used before.
 */
@NullMarked
package dev.forkline.worker.http;

import org.jspecify.annotations.NullMarked;
