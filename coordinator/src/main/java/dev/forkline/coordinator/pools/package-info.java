/**
 * The workers of pools, which are trusted with nothing but their own calls. Each has one link, to
 * any coordinator: its {@link dev.forkline.coordinator.pools.Gateway}. Gateways tell all
 * coordinators who comes and goes, and pass on orders and reports.
 */
@NullMarked
package dev.forkline.coordinator.pools;

import org.jspecify.annotations.NullMarked;
