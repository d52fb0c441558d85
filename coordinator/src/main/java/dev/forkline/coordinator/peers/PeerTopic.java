package dev.forkline.coordinator.peers;

/** A kind of message. {@code type} is a record or a sealed interface. */
public record PeerTopic<T>(String name, Class<T> type) {}
