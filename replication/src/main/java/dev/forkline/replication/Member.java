package dev.forkline.replication;

/**
 * A node that holds a replica.
 *
 * @param address where other nodes reach its replication port, as {@code host:port}
 */
public record Member(String id, String address) {}
