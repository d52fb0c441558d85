/**
 * Runs a node's replicas: starts and restarts them, and holds each back until it may be believed.
 */
@NullMarked
package dev.forkline.replication.host;

import org.jspecify.annotations.NullMarked;
