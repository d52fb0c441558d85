package dev.forkline.coordinator.peers;

/** A kind of message that gets one answer. Both types are records or sealed interfaces. */
public record PeerQuestion<Q, A>(String name, Class<Q> type, Class<A> answer) {}
