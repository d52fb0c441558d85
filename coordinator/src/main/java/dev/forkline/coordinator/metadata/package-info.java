/**
 * The metadata group, which holds the topology and the catalog, and every node's copy of them. No
 * step waits for the group. A submission waits only while its node's lease has lapsed.
 */
@NullMarked
package dev.forkline.coordinator.metadata;

import org.jspecify.annotations.NullMarked;
