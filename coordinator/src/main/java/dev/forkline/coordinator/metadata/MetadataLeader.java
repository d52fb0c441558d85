package dev.forkline.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.catalog.VolumeIndex;
import dev.forkline.coordinator.catalog.VolumeStore;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.replication.Log;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads the metadata group for one term: decides proposals in order, and keeps every node's copy up
 * to date. All its methods run on one thread.
 */
final class MetadataLeader {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataLeader.class);
  private static final int MAX_QUEUED = 10_000;

  /** Bounds on the proposals that share a round, which renews the leases and so must be quick. */
  private static final int MAX_IN_ROUND = 256;

  private static final int MAX_BYTES_IN_ROUND = 4 << 20;

  private record Queued(Function<Metadata, Decision> decide, CompletableFuture<Verdict> answer) {}

  private record Spreading(long version, Verdict verdict, CompletableFuture<Verdict> answer) {}

  private record Parked(Sync sync, long askedAt, CompletableFuture<Sync.Answer> answer) {}

  private final Log log;
  private final long term;
  private final Supplier<@Nullable Metadata> applied;
  private final VolumeStore shelf;
  private final Seeds seeds;
  private final Absences absences;
  private final Executor thread;
  private final Leases leases = new Leases(ClusterClock.monotonicMillis());
  private final Deque<Queued> queue = new ArrayDeque<>();
  private final List<Spreading> spreading = new ArrayList<>();
  private final Map<String, Parked> parked = new HashMap<>();
  private final RecentUpdates recent = new RecentUpdates();
  private final Queued tending;
  private @Nullable Metadata state;
  private boolean appending;
  private boolean over;

  MetadataLeader(
      Log log,
      long term,
      Supplier<@Nullable Metadata> applied,
      VolumeStore shelf,
      Seeds seeds,
      Absences absences,
      Executor thread) {
    this.log = log;
    this.term = term;
    this.applied = applied;
    this.shelf = shelf;
    this.seeds = seeds;
    this.absences = absences;
    this.thread = thread;
    state = applied.get();
    tending =
        new Queued(
            now ->
                Decision.tend(now, seeds.mesh().contacts(now.topology()), absences.dead(), seeds),
            new CompletableFuture<>());
  }

  void propose(Proposal proposal, CompletableFuture<Verdict> answer) {
    if (over || queue.size() >= MAX_QUEUED) {
      answer.completeExceptionally(new UnavailableException("Its leader takes no changes now."));
      return;
    }
    queue.add(new Queued(now -> Decision.on(proposal, now, seeds), answer));
    appendNext();
  }

  /** Called every {@link Sync#RENEW_MILLIS}. The round that follows renews the leases. */
  void tend() {
    if (state != null) {
      absences.count(state.topology().staying(), seeds.mesh().live());
    }
    if (!queue.contains(tending)) {
      queue.add(tending);
    }
    appendNext();
    answerSpread();
  }

  void sync(Sync sync, CompletableFuture<Sync.Answer> answer) {
    if (over) {
      answer.completeExceptionally(deposed());
      return;
    }
    var question = new Parked(sync, ClusterClock.monotonicMillis(), answer);
    leases.acknowledged(sync.coordinator(), sync.version());
    if (sync.version() < Metadata.versionOf(state)) {
      answer(question);
    } else {
      parked.put(sync.coordinator(), question);
    }
    if (state == null && sync.founding() != null && !appending) {
      append(Codec.encode(new Update.Whole(sync.founding())), () -> {});
    }
    answerSpread();
  }

  void stop() {
    over = true;
    queue.forEach(queued -> queued.answer().completeExceptionally(deposed()));
    spreading.forEach(change -> change.answer().completeExceptionally(deposed()));
    parked.values().forEach(question -> question.answer().completeExceptionally(deposed()));
  }

  /** Even a refusal waits for a round, since a deposed leader would decide on a stale state. */
  private void appendNext() {
    if (appending || over || state == null || queue.isEmpty()) {
      return;
    }
    int most = state.format() >= Formats.SECOND ? MAX_IN_ROUND : 1;
    var decided = new ArrayList<Spreading>();
    var updates = new ArrayList<Update>();
    var encoded = new ArrayList<byte[]>();
    Metadata after = state;
    long bytes = 0;
    for (Queued next : queue) {
      Decision decision = decide(next, after);
      Update update = decision.update();
      if (update != null) {
        after = Metadata.apply(after, update);
        updates.add(update);
        encoded.add(Codec.encode(update));
        bytes += encoded.getLast().length;
      }
      decided.add(new Spreading(after.version(), decision.verdict(), next.answer()));
      if (decided.size() == most || bytes >= MAX_BYTES_IN_ROUND) {
        break;
      }
    }
    append(
        entryOf(encoded),
        () -> {
          decided.forEach(_ -> queue.removeFirst());
          spreading.addAll(decided);
          for (int i = 0; i < updates.size(); i++) {
            recent.add(updates.get(i), encoded.get(i).length);
          }
        });
  }

  private static byte[] entryOf(List<byte[]> updates) {
    return switch (updates.size()) {
      case 0 -> new byte[0];
      case 1 -> updates.getFirst();
      default -> Codec.encode(new Update.Several(updates));
    };
  }

  /** A proposal is sent on to each next leader, so one that halted its node would halt them all. */
  private static Decision decide(Queued next, Metadata state) {
    try {
      Decision decision = next.decide().apply(state);
      if (decision.update() != null) {
        // Once it is committed, an entry that cannot be decoded stops every replica for good.
        Codec.decode(Codec.encode(decision.update()), Update.class);
      }
      return decision;
    } catch (RuntimeException bug) {
      LOG.error("The metadata leader met a bug, and changes nothing. Please report this.", bug);
      return new Decision(
          null,
          new Verdict.Refused(
              Verdict.Cause.UNAVAILABLE,
              "The metadata leader met a bug. Its log has the details."));
    }
  }

  private void append(byte[] entry, Runnable onCommit) {
    long startedAt = ClusterClock.monotonicMillis();
    appending = true;
    log.append(term, entry)
        .thenApply(_ -> applied.get())
        .whenCompleteAsync(
            (after, failure) -> {
              if (failure != null || over) {
                stop();
                return;
              }
              state = after;
              onCommit.run();
              committed(startedAt);
            },
            thread);
  }

  private void committed(long startedAt) {
    appending = false;
    leases.confirmed(startedAt);
    parked.values().forEach(this::answer);
    parked.clear();
    answerSpread();
    appendNext();
  }

  private void answer(Parked question) {
    Metadata now = requireNonNull(state);
    String node = question.sync().coordinator();
    long behind = Math.max(0, now.version() - question.sync().version());
    List<Update> updates = recent.last(behind);
    VolumeIndex outline = null;
    if (updates == null && now.format() < Formats.SECOND) {
      updates = List.of(new Update.Whole(now));
    } else if (updates == null) {
      updates = List.of(new Update.Whole(now.withNamespaces(Map.of())));
      outline = now.catalog().volumes().outline(shelf);
    }
    // Only members get leases, because a later leader would not know to wait for anyone else.
    boolean member = now.topology().coordinators().containsKey(node);
    question
        .answer()
        .complete(
            new Sync.Answer(
                updates, member ? leases.grant(node, question.askedAt()) : 0, outline, null));
  }

  private void answerSpread() {
    long now = ClusterClock.monotonicMillis();
    while (!spreading.isEmpty()
        && leases.haveReached(
            requireNonNull(state).topology().coordinators().keySet(),
            spreading.getFirst().version(),
            now)) {
      Spreading done = spreading.removeFirst();
      done.answer().complete(done.verdict());
    }
  }

  private static UnavailableException deposed() {
    return new UnavailableException("Its leader has just changed.");
  }
}
