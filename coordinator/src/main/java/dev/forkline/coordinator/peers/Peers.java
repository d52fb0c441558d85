package dev.forkline.coordinator.peers;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's coordinators, this one included. No method blocks. Handlers and futures run on
 * network threads, or on the sender's own, so they must not block either.
 */
public interface Peers {
  /** This coordinator's id. */
  String self();

  /** The coordinators that are heard from now, in order. */
  List<String> live();

  /** The coordinator that is believed to lead a group; null during an election. */
  @Nullable String leader(int group);

  /** Whether a group is known to have had a leader after that of this term. */
  boolean hasLedSince(int group, long term);

  /** The coordinators whose leaders may hold a call that this shard made in this term. */
  default List<String> holdersOfCall(int shard, long term) {
    String leader = leader(shard);
    return leader == null ? List.of() : List.of(leader);
  }

  /** Sets this node's handler, which gets the sender's id and the message. */
  <T> void listen(PeerTopic<T> topic, BiConsumer<String, T> handler);

  /** Sends a message, or drops it if there is no link. A large one may be overtaken or dropped. */
  <T> void send(String coordinator, PeerTopic<T> topic, T message);

  /** Sends to every other live coordinator. */
  <T> void broadcast(PeerTopic<T> topic, T message);

  /** Sends to a shard's leader, or drops the message if none is known. */
  default <T> void sendToLeader(int shard, PeerTopic<T> topic, T message) {
    String leader = leader(shard);
    if (leader != null) {
      send(leader, topic, message);
    }
  }

  /** Sets this node's handler. Its future is cancelled when the asker gives up. */
  <Q, A> void answer(PeerQuestion<Q, A> question, Function<Q, CompletableFuture<A>> handler);

  /** Asks once. A failure is an {@link UnavailableException}. */
  <Q, A> CompletableFuture<A> ask(
      String coordinator, PeerQuestion<Q, A> question, Q content, long timeoutMillis);

  /**
   * Asks a group's leader, and asks again after a failure or a change of leader. So the question
   * must be safe to repeat.
   *
   * @param content made anew for each try
   * @param waitMillis how long the leader may take on purpose
   * @param patienceMillis how long to go on beyond that, or without any leader that answers
   */
  <Q, A> CompletableFuture<A> askLeader(
      int group,
      PeerQuestion<Q, A> question,
      Supplier<Q> content,
      long waitMillis,
      long patienceMillis);

  /** Like {@link #askLeader}, for a change. {@code tries} then tells how far its answer holds. */
  <Q, A> CompletableFuture<A> askLeaderToChange(
      int group, PeerQuestion<Q, A> question, Q content, Tries tries, long patienceMillis);

  /** Asks every live coordinator, and leaves out those that give no answer in time. */
  <Q, A> CompletableFuture<Map<String, A>> askAll(
      PeerQuestion<Q, A> question, Q content, long timeoutMillis);
}
