/** The firings of alerts, and which workflow each of them starts. */
@NullMarked
package dev.forkline.core.shard.alerts;

import org.jspecify.annotations.NullMarked;
