package dev.forkline.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.catalog.VolumeIndex;
import dev.forkline.coordinator.catalog.VolumeStore;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.replication.Log;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

  /** Bounds on the proposals that share a round, which every other change waits for. */
  private static final int MAX_IN_ROUND = 256;

  private static final int MAX_BYTES_IN_ROUND = 4 << 20;

  private record Queued(Function<Metadata, Decision> decide, CompletableFuture<Verdict> answer) {}

  /** An append, or a question to the group. Either shows that this was its latest leader. */
  private record Round(long number, long startedAt) {}

  private record Spreading(long version, Verdict verdict, CompletableFuture<Verdict> answer) {}

  /**
   * @param known whether the copy is known to be a version of this leader's own history
   * @param round the last that had begun when the question came
   */
  private record Parked(
      Sync sync, boolean known, long round, long askedAt, CompletableFuture<Sync.Answer> answer) {}

  private final Log log;
  private final long term;
  private final Supplier<@Nullable Metadata> applied;
  private final VolumeStore shelf;
  private final Seeds seeds;
  private final Absences absences;
  private final ClusterClock clock;
  private final Executor thread;
  private final Recall recall;
  private final Leases leases = new Leases(ClusterClock.monotonicMillis());
  private final Deque<Queued> queue = new ArrayDeque<>();
  private final List<Spreading> spreading = new ArrayList<>();

  /** A node may have several, since a try that it has given up can arrive after the next. */
  private final List<Parked> parked = new ArrayList<>();

  private final RecentUpdates recent = new RecentUpdates();

  /** It revokes one token, so it is decided again for as long as it finds one. */
  private final Queued expiry;

  private final List<Queued> chores;
  private @Nullable Metadata state;
  private long rounds;
  private boolean appending;
  private boolean confirming;
  private boolean over;

  MetadataLeader(
      Log log,
      long term,
      Supplier<@Nullable Metadata> applied,
      VolumeStore shelf,
      Seeds seeds,
      Absences absences,
      ClusterClock clock,
      Executor thread) {
    this.log = log;
    this.term = term;
    this.applied = applied;
    this.shelf = shelf;
    this.seeds = seeds;
    this.absences = absences;
    this.clock = clock;
    this.thread = thread;
    recall = new Recall(seeds.mesh(), ClusterClock::monotonicMillis);
    state = applied.get();
    expiry = new Queued(now -> Decision.expireToken(now, clock), new CompletableFuture<>());
    chores =
        List.of(
            new Queued(now -> Decision.dateRestore(now, clock), new CompletableFuture<>()),
            expiry,
            new Queued(
                now ->
                    Decision.tend(
                        now, seeds.mesh().contacts(now.topology()), absences.dead(), seeds),
                new CompletableFuture<>()));
  }

  void propose(Proposal proposal, CompletableFuture<Verdict> answer) {
    if (over || queue.size() >= MAX_QUEUED) {
      answer.completeExceptionally(new UnavailableException("Its leader takes no changes now."));
      return;
    }
    queue.add(new Queued(now -> Decision.on(proposal, now, seeds, clock), answer));
    appendNext();
  }

  /** Called every {@link Sync#RENEW_MILLIS}. The round that follows renews the leases. */
  void tend() {
    if (state != null) {
      absences.count(state.topology().staying(), seeds.mesh().live());
    }
    if (appending || rounds == 0) {
      confirmLead(); // The disks may be slow, and the leases must not wait for them.
    }
    queue.addAll(chores.stream().filter(chore -> !queue.contains(chore)).toList());
    appendNext();
    answerSpread();
  }

  void sync(Sync sync, CompletableFuture<Sync.Answer> answer) {
    if (over) {
      answer.completeExceptionally(deposed());
      return;
    }
    var question = new Parked(sync, knows(sync), rounds, ClusterClock.monotonicMillis(), answer);
    leases.acknowledged(sync.coordinator(), question.known() ? sync.version() : 0);
    if (sync.version() < Metadata.versionOf(state) && !isWithheld()) {
      answer(question);
    } else {
      parked.removeIf(other -> other.answer().isDone());
      parked.add(question);
    }
    if (state == null && sync.founding() != null && !appending) {
      append(Codec.encode(new Update.Whole(sync.founding())), () -> {});
    }
    answerSpread();
  }

  private boolean knows(Sync copy) {
    long behind = Metadata.versionOf(state) - copy.version();
    return behind == 0
        ? state == null || Objects.equals(state.lineage(), copy.lineage())
        : behind > 0 && recent.continues(copy.lineage(), behind);
  }

  void stop() {
    over = true;
    queue.forEach(queued -> queued.answer().completeExceptionally(deposed()));
    spreading.forEach(change -> change.answer().completeExceptionally(deposed()));
    parked.forEach(question -> question.answer().completeExceptionally(deposed()));
  }

  /** Even a refusal waits for a round, since a deposed leader would decide on a stale state. */
  private void appendNext() {
    if (appending || over || state == null || queue.isEmpty()) {
      return;
    }
    if (hasLostEntries() && !recall.askFor(state)) {
      return; // The next call of tend() looks again.
    }
    if (isWithheld()) {
      putFirst(new Proposal.TreatAsRestored(Eras.neededBy(Topology.METADATA, term)));
      if (hasLostEntries()) {
        queue.addFirst(
            new Queued(
                now -> Decision.recallGrowth(now, recall.latest(), clock),
                new CompletableFuture<>()));
      }
      putFirst(new Proposal.RaiseFormat(Formats.NEWEST));
    }
    var decided = new ArrayList<Spreading>();
    var updates = new ArrayList<Update>();
    var bases = new ArrayList<Metadata>();
    var encoded = new ArrayList<byte[]>();
    Metadata after = state;
    long bytes = 0;
    for (Queued next : queue) {
      Decision decision;
      do {
        decision = decide(next, after);
        Update update = decision.update();
        if (update == null) {
          break;
        }
        bases.add(after);
        after = Metadata.apply(after, update);
        updates.add(update);
        encoded.add(Codec.encode(update));
        bytes += encoded.getLast().length;
      } while (next.equals(expiry) && updates.size() < MAX_IN_ROUND);
      decided.add(new Spreading(after.version(), decision.verdict(), next.answer()));
      if (Math.max(decided.size(), updates.size()) == MAX_IN_ROUND || bytes >= MAX_BYTES_IN_ROUND) {
        break;
      }
    }
    append(
        entryOf(encoded),
        () -> {
          decided.forEach(_ -> queue.removeFirst());
          spreading.addAll(decided);
          for (int i = 0; i < updates.size(); i++) {
            recent.add(bases.get(i).lineage(), updates.get(i), encoded.get(i).length);
          }
        });
  }

  private void putFirst(Proposal proposal) {
    queue.addFirst(
        new Queued(now -> Decision.on(proposal, now, seeds, clock), new CompletableFuture<>()));
  }

  /**
   * Whether the metadata is too old, or may have lost entries. No node gets a copy of it, so none
   * serves or leads, until it has the newest format and any restore that it needs.
   */
  private boolean isWithheld() {
    return state != null && (state.format() < Formats.OLDEST_LINKED || hasLostEntries());
  }

  private boolean hasLostEntries() {
    return state != null && !state.eras().cover(Eras.neededBy(Topology.METADATA, term));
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
    Round round = nextRound();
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
              appending = false;
              renewLeases(round);
              appendNext();
            },
            thread);
  }

  private void confirmLead() {
    if (confirming || over || state == null) {
      return;
    }
    Round round = nextRound();
    confirming = true;
    log.confirmLead(term)
        .whenCompleteAsync(
            (_, failure) -> {
              confirming = false;
              if (failure == null && !over) {
                renewLeases(round);
              }
            },
            thread);
  }

  private Round nextRound() {
    return new Round(++rounds, ClusterClock.monotonicMillis());
  }

  private void renewLeases(Round round) {
    leases.confirmed(round.startedAt());
    // A copy that seems to be of lost entries may instead be a later leader's. Only a round that
    // began after its question shows that there was none, and so that it may be set back.
    List<Parked> due =
        parked.stream()
            .filter(asked -> !isWithheld() && (asked.known() || asked.round() < round.number()))
            .toList();
    parked.removeAll(due);
    due.forEach(this::answer);
    answerSpread();
  }

  private void answer(Parked question) {
    Metadata now = requireNonNull(state);
    String node = question.sync().coordinator();
    long behind = now.version() - question.sync().version();
    List<Update> updates = question.known() ? recent.last(behind) : null;
    VolumeIndex outline = null;
    if (updates == null) {
      updates = List.of(new Update.Whole(now.withNamespaces(Map.of())));
      outline = now.catalog().volumes().outline(shelf);
    }
    // Only members get leases, because a later leader would not know to wait for anyone else.
    boolean member = now.topology().coordinators().containsKey(node);
    question
        .answer()
        .complete(
            new Sync.Answer(updates, member ? leases.grant(node, question.askedAt()) : 0, outline));
  }

  private void answerSpread() {
    long now = ClusterClock.monotonicMillis();
    while (!spreading.isEmpty()
        && leases.haveReached(lessees(), spreading.getFirst().version(), now)) {
      Spreading done = spreading.removeFirst();
      done.answer().complete(done.verdict());
    }
  }

  /** A removed coordinator is no longer listed once it holds nothing, but its lease runs on. */
  private List<String> lessees() {
    Topology topology = requireNonNull(state).topology();
    return Stream.concat(topology.coordinators().keySet().stream(), topology.removed().stream())
        .toList();
  }

  private static UnavailableException deposed() {
    return new UnavailableException("Its leader has just changed.");
  }
}
