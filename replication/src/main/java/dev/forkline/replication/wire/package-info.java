/**
 * Carries requests between nodes that share the cluster's token. It promises no delivery, and may
 * deliver a request twice.
 */
@NullMarked
package dev.forkline.replication.wire;

import org.jspecify.annotations.NullMarked;
