package dev.forkline.coordinator.workers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.Question;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What workers have said of the latest writes with a secret in their bytes. No leader sees them, so
 * none can reach a log or an answer: with the cluster's token, one could test guesses at a secret.
 *
 * <p>An original leaves only on a {@link Downlink.GoAhead} from the node that ordered it. That node
 * gives one in return for the fingerprint, or recalls the order, and never both.
 */
final class Fingerprints {
  /**
   * Past this, the oldest is forgotten. Only its own worker can then resend that write, and an
   * order that is forgotten is never sent.
   */
  private static final int MAX_REMEMBERED = 20_000;

  /** The rest are asked for next time. */
  private static final int MAX_ASKED = 1_000;

  private static final long ANSWER_MILLIS = 1_000;
  private static final long COPY_MILLIS = 5_000;

  @Since(Formats.THIRD)
  record Everything() {}

  @Since(Formats.THIRD)
  record Lacking(List<CallId> originals) {}

  @Since(Formats.THIRD)
  record Known(List<Uplink.Fingerprint> fingerprints) {}

  private static final Question<Lacking, Known> KNOWN =
      new Question<>("fingerprints", Lacking.class, Known.class);
  private static final Question<Everything, Known> ALL =
      new Question<>("all-fingerprints", Everything.class, Known.class);

  private final Peers peers;
  private final SequencedMap<CallId, Uplink.Fingerprint> byOriginal = new LinkedHashMap<>();
  private final SequencedMap<CallId, WorkerId> awaitingGoAhead = new LinkedHashMap<>();
  private final Set<CallId> sought = new LinkedHashSet<>();

  /** The peers that have been copied from, or are being asked. */
  private final Set<String> copied = ConcurrentHashMap.newKeySet();

  Fingerprints(Peers peers) {
    this.peers = peers;
    peers.answer(
        KNOWN,
        lacking ->
            completedFuture(
                new Known(
                    lacking.originals().stream().map(this::of).filter(Objects::nonNull).toList())));
    peers.answer(ALL, _ -> completedFuture(new Known(newestFirst())));
  }

  /** Takes note of an order before it leaves, which a release does only once. */
  synchronized void onOrder(WorkerId worker, ToWorker order) {
    if (order instanceof ToWorker.Release(var call, _, _) && call.id().equals(call.original())) {
      remember(awaitingGoAhead, call.id(), worker);
    }
  }

  /** Returns the answer for the worker, if it waits for one from this node. */
  synchronized Optional<Downlink> onTold(WorkerId worker, Uplink.Fingerprint fingerprint) {
    remember(byOriginal, fingerprint.original(), fingerprint);
    return awaitingGoAhead.remove(fingerprint.original(), worker)
        ? Optional.of(new Downlink.GoAhead(fingerprint.original()))
        : Optional.empty();
  }

  /** True if the original has had no go-ahead. It then never gets one. */
  synchronized boolean recall(WorkerId worker, CallId original) {
    return awaitingGoAhead.remove(original, worker);
  }

  /** One that is missing is asked for in the next {@link #search}. */
  synchronized boolean has(CallId original) {
    boolean known = byOriginal.containsKey(original);
    if (!known) {
      sought.add(original);
    }
    return known;
  }

  /** Asks the peers for those that were told while this node was down, or did not hear. */
  void search() {
    var lacking = new Lacking(takeSought());
    if (!lacking.originals().isEmpty()) {
      for (String peer : peers.live()) {
        peers.ask(peer, KNOWN, lacking, ANSWER_MILLIS).thenAccept(this::learn);
      }
    }
  }

  /** Otherwise a rolling restart would lose those whose workers had restarted first. */
  void copyFromPeers() {
    for (String peer : peers.live()) {
      if (!peer.equals(peers.self()) && copied.add(peer)) {
        var _ =
            peers
                .ask(peer, ALL, new Everything(), COPY_MILLIS)
                .whenComplete(
                    (known, failure) -> {
                      if (failure == null) {
                        inherit(known.fingerprints());
                      } else {
                        copied.remove(peer);
                      }
                    });
      }
    }
  }

  /** They may be older than any that this node has, so they replace none and push none out. */
  synchronized void inherit(List<Uplink.Fingerprint> newestFirst) {
    for (Uplink.Fingerprint each : newestFirst) {
      if (byOriginal.size() < MAX_REMEMBERED && !byOriginal.containsKey(each.original())) {
        byOriginal.putFirst(each.original(), each);
      }
    }
  }

  /** What a worker must have been told to obey this order, if it is a resend. */
  Optional<Downlink> aheadOf(ToWorker order) {
    return order instanceof ToWorker.Release release
        ? Optional.ofNullable(release.call().original()).map(this::of).map(Downlink.Compare::new)
        : Optional.empty();
  }

  private synchronized Uplink.@Nullable Fingerprint of(CallId original) {
    return byOriginal.get(original);
  }

  private synchronized List<Uplink.Fingerprint> newestFirst() {
    return List.copyOf(byOriginal.sequencedValues().reversed());
  }

  private synchronized List<CallId> takeSought() {
    List<CallId> taken = sought.stream().limit(MAX_ASKED).toList();
    taken.forEach(sought::remove);
    return taken;
  }

  private synchronized void learn(Known known) {
    known.fingerprints().forEach(each -> remember(byOriginal, each.original(), each));
  }

  private static <V> void remember(SequencedMap<CallId, V> map, CallId original, V value) {
    map.putLast(original, value);
    if (map.size() > MAX_REMEMBERED) {
      map.pollFirstEntry();
    }
  }
}
