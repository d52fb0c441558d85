package dev.forkline.coordinator.peers;

/**
 * A live coordinator's word for which cluster its disk belongs to.
 *
 * @param working whether that cluster's metadata group has had a leader since the node started
 */
public record Offer(String cluster, boolean working) {}
