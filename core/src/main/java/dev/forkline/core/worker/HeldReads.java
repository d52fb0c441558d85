package dev.forkline.core.worker;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A worker's open reads, and the finished ones that a new leader may yet adopt. */
final class HeldReads {
  /** Past either bound the oldest result goes, and a new leader would make that read again. */
  static final long MAX_KEPT_BYTES = 32L << 20;

  static final long MAX_KEPT_MILLIS = 120_000;

  private static final long REMIND_AGAIN_MILLIS = 1_000;

  /** A leader allows for this much delay without being told. */
  private static final long BRIEF_WAIT_MILLIS = 250;

  /** A refusal, since nothing about the tool's speed or room is to be learned from it. */
  private static final Outcome NOT_WANTED = new Outcome.Rejected("not wanted", false);

  private static final int MAX_DISOWNED = 10_000;
  private static final int OVERHEAD_BYTES = 512;
  private static final Comparator<CallId> ISSUED =
      Comparator.comparingLong(CallId::term).thenComparingLong(CallId::number);

  private final Map<CallId, Read> open = new LinkedHashMap<>();
  private final SequencedMap<CallId, Read> finished = new LinkedHashMap<>();

  /** Those of the finished that go first, so that they push out no ordinary result. */
  private final SequencedSet<CallId> large = new LinkedHashSet<>();

  /** Those, open or not, that wait for room or have done since the last sweep. */
  private final Map<CallId, Read> delayed = new LinkedHashMap<>();

  /** For each shard, the last read that was forgotten. No read up to it is made any more. */
  private final Map<Integer, CallId> floors = new HashMap<>();

  /** The same, without the reads that were forgotten only for their age. */
  private final Map<Integer, CallId> cancelledFloors = new HashMap<>();

  /** Their places are free, so they are never made, even if their orders come after all. */
  private final SequencedSet<CallId> disowned = new LinkedHashSet<>();

  private record Reminder(long at, CallId call) {}

  private final Queue<Reminder> reminders =
      new PriorityQueue<>(Comparator.comparingLong(Reminder::at));

  private final Consumer<WorkerEffect> effects;
  private final RunningClock clock;
  private final RenewedJobs jobs;
  private final int smallBytes;
  private long keptBytes;
  private long reportedStallMillis;

  HeldReads(Consumer<WorkerEffect> effects, RunningClock clock, int smallBytes) {
    this.clock = clock;
    jobs = new RenewedJobs(clock);
    this.smallBytes = smallBytes;
    this.effects = effects;
  }

  int open() {
    return open.size();
  }

  int size() {
    return open.size() + finished.size();
  }

  Stream<WorkflowKey> workflows() {
    return Stream.concat(open.values().stream(), finished.values().stream())
        .map(read -> read.version.workflow());
  }

  boolean hasDelayed() {
    return !delayed.isEmpty();
  }

  void asked(String from, ToWorker.Read order, boolean refused, long now) {
    CallId call = order.call().id();
    Read known = finished.getOrDefault(call, open.get(call));
    if (known != null && !known.version.equals(order.version())) {
      // A shard that has lost its log can use an id twice. Its leader asks again under another.
      tell(from, new FromWorker.ReadEnded(call, new Outcome.NotSent(), 0));
    } else if (known != null && known.outcome != null) {
      report(from, call, known, now);
    } else if (open.containsKey(call)) {
      return;
    } else if (refused || now > order.deadline() || disowned.contains(call)) {
      tell(from, new FromWorker.ReadEnded(call, new Outcome.NotSent(), 0));
    } else {
      open.put(call, new Read(order, now, from, new CallTimer(clock, now)));
      Long overdueMillis = order.call().overdueMillis();
      if (overdueMillis != null) {
        reminders.add(new Reminder(now + overdueMillis, call));
      }
      effects.accept(new WorkerEffect.MakeRead(order.call(), order.deadline()));
    }
  }

  void renewed(String from, List<CallId> calls, long now) {
    var isQuestion = new LinkedHashMap<CallId, Boolean>();
    calls.forEach(call -> isQuestion.put(call, isQuestion.containsKey(call)));
    isQuestion.forEach(
        (call, question) -> {
          if (question) {
            askedAbout(from, call);
          } else {
            renewOne(from, call, now);
          }
        });
  }

  void keepRenewed(Set<CallId> leased, long now) {
    leased.stream().filter(open::containsKey).forEach(job -> jobs.renewed(job, now));
  }

  private void askedAbout(String from, CallId call) {
    Read kept = finished.get(call);
    if (kept != null) {
      // No version is named, so the result may be that of an id which a lost log has used.
      tell(
          from,
          new FromWorker.ReadEnded(call, requireNonNull(kept.outcome), kept.tookMillis).dropped());
    } else if (!open.containsKey(call)) {
      disowned.add(call);
      if (disowned.size() > MAX_DISOWNED) {
        disowned.removeFirst();
      }
      tell(from, new FromWorker.ReadDropped(call, NOT_WANTED, 0));
    }
  }

  /** Its leader has not heard of the job's end, if it has ended. That report may have been lost. */
  private void renewOne(String from, CallId job, long now) {
    Read running = open.get(job);
    Read kept = finished.get(job);
    if (running != null) {
      if (running.leader.equals(from)) {
        jobs.renewed(job, now);
      }
    } else if (kept == null) {
      if (jobs.hasEnded(job) && !delayed.containsKey(job)) { // Or it would overtake the result.
        tell(from, new FromWorker.ReadDropped(job, NOT_WANTED, 0));
      }
    } else if (!isLarge(kept)) { // A large one may still be on its way, and is soon forgotten.
      report(from, job, kept, now);
    }
  }

  /** Were a read made twice, a new leader could take the first's result with the second's age. */
  boolean mayBeForgotten(CallId call) {
    return isWithin(floors, call);
  }

  /**
   * The same for a staged read, which may be on its line for longer than any result is kept. A copy
   * that came so late would get no leave to go.
   */
  boolean mayBeCancelled(CallId call) {
    return isWithin(cancelledFloors, call);
  }

  private static boolean isWithin(Map<Integer, CallId> floors, CallId call) {
    CallId floor = floors.get(call.shard());
    return floor != null && ISSUED.compare(call, floor) <= 0;
  }

  void ended(CallId call, Outcome outcome, long now) {
    Read read = open.remove(call);
    if (read == null) {
      return;
    }
    while (!reminders.isEmpty() && !open.containsKey(reminders.element().call())) {
      reminders.remove();
    }
    jobs.ended(call);
    read.endedAt = now;
    if (outcome instanceof Outcome.NotApplied) {
      read.timer.waitFailed();
    }
    read.tookMillis = read.timer.toolMillis(now);
    read.tool = null;
    if (read.forgotten) {
      tell(read.leader, new FromWorker.ReadEnded(call, outcome, read.tookMillis).dropped());
      // Its step may ask again, under a leader that has not heard that report.
      Outcome last = read.pauseLeft(now) > outcome.retryAfterMillis() ? read.refusal(now) : outcome;
      if (!read.orphaned && last.retryAfterMillis() > 0) {
        read.outcome = last;
        read.forgotten = false;
        keepResult(call, read);
      }
      return;
    }
    read.outcome = outcome;
    report(read.leader, call, read, now);
    keepResult(call, read);
  }

  private void keepResult(CallId call, Read read) {
    if (isLarge(read)) {
      large.add(call);
    }
    finished.put(call, read);
    keptBytes += read.bytes();
    while (keptBytes > MAX_KEPT_BYTES) {
      forget(large.isEmpty() ? finished.firstEntry().getKey() : large.getFirst());
    }
  }

  private void report(String to, CallId call, Read read, long now) {
    tell(to, new FromWorker.ReadEnded(call, requireNonNull(read.outcome), read.tookMillis));
    if (isLarge(read)) {
      delayed.put(call, read);
      read.timer.waitBegan(now);
    }
  }

  private boolean isLarge(Read read) {
    return read.outcome != null && read.outcome.bytes() > smallBytes;
  }

  void waitBegan(CallId call, long now) {
    Read read = open.getOrDefault(call, delayed.get(call));
    if (read != null) {
      delayed.put(call, read);
      read.timer.waitBegan(now);
    }
  }

  void askedToWait(CallId call, long millis, long now) {
    Read read = open.get(call);
    if (read != null && millis > read.pauseLeft(now)) {
      read.pausedAt = now;
      read.pauseMillis = millis;
      if (read.overdue) {
        tellOverdue(call, read, now);
      }
    }
  }

  void waitEnded(CallId call, long now) {
    Read read = delayed.get(call);
    if (read != null) {
      read.timer.waitEnded(now);
      if (!read.timer.isWaiting() && !open.containsKey(call)) {
        delayed.remove(call);
      }
    }
  }

  /** Its leader has no more use for it. */
  void cancel(CallId call) {
    cancelledFloors.merge(call.shard(), call, BinaryOperator.maxBy(ISSUED));
    forget(call);
    if (open.containsKey(call) || delayed.containsKey(call)) {
      effects.accept(new WorkerEffect.Discard(call));
    }
  }

  /** No leader will ask for any of them. */
  void forgetAll() {
    cancelEach(_ -> true);
    floors.clear();
    cancelledFloors.clear();
    disowned.clear();
  }

  /** The shard has lost those terms, so what was forgotten of them must stop none of its reads. */
  void forgetLaterTerms(CallId current) {
    cancelEach(call -> call.shard() == current.shard() && call.term() > current.term());
    floors.remove(current.shard());
    cancelledFloors.remove(current.shard());
  }

  private void cancelEach(Predicate<CallId> lost) {
    for (CallId call :
        Stream.of(finished, open).flatMap(reads -> reads.keySet().stream()).filter(lost).toList()) {
      cancel(call);
      Read running = open.get(call);
      if (running != null) {
        running.orphaned = true;
      }
    }
  }

  private void forget(CallId call) {
    floors.merge(call.shard(), call, BinaryOperator.maxBy(ISSUED));
    Read kept = finished.remove(call);
    if (kept != null) {
      keptBytes -= kept.bytes();
      large.remove(call);
      kept.outcome = null;
    }
    Read running = open.get(call);
    if (running != null) {
      running.forgotten = true;
      effects.accept(new WorkerEffect.StopJob(call, NOT_WANTED));
    }
  }

  /** Leaves the open jobs to other workers, which their leaders ask at once. */
  void stopJobs() {
    open.keySet()
        .forEach(call -> effects.accept(new WorkerEffect.StopJob(call, new Outcome.NotSent())));
  }

  /** Gives the shard's reads of earlier terms to a new leader. */
  void handOver(ToWorker.Adopt order, String leader, List<FromWorker.Term> terms, long now) {
    var held = new ArrayList<FromWorker.HeldRead>();
    var following = new ArrayList<Runnable>(0);
    var atTools = new ArrayList<FromWorker.OpenRead>();
    for (Map<CallId, Read> reads : List.of(finished, open)) {
      reads.forEach(
          (call, read) -> {
            if (order.covers(call, read.version.workflow())) {
              read.leader = leader;
              jobs.adopted(call, now);
              if (!read.forgotten) {
                held.add(read.held(call, isLarge(read) ? null : read.outcome, now));
              } else if (!read.orphaned && read.overdue && read.pauseLeft(now) > 0) {
                held.add(read.heldAsRefused(call, now));
              } else {
                held.add(read.held(call, NOT_WANTED, now)); // Only its request is of use.
              }
              if (isLarge(read)) {
                following.add(() -> report(leader, call, read, now));
              }
              if (read.tool != null) {
                String namespace = read.version.workflow().namespace();
                atTools.add(
                    new FromWorker.OpenRead(call, namespace, read.tool, now - read.askedAt));
              }
            }
          });
    }
    tell(leader, new FromWorker.Holding(order.shard(), order.term(), held, atTools, terms));
    following.forEach(Runnable::run);
  }

  /** When {@link #reportOverdue} may next have something to say. */
  long nextOverdueAt() {
    return reminders.isEmpty() ? Long.MAX_VALUE : reminders.element().at();
  }

  void reportOverdue(long now) {
    while (nextOverdueAt() <= now) {
      CallId call = reminders.remove().call();
      Read read = open.get(call);
      if (read != null && !read.forgotten) {
        long left = requireNonNull(read.overdueMillis) - read.timer.toolMillis(now);
        if (left <= 0) {
          read.overdue = true;
          tellOverdue(call, read, now);
        }
        reminders.add(new Reminder(now + (left <= 0 ? REMIND_AGAIN_MILLIS : left), call));
      }
    }
  }

  private void tellOverdue(CallId call, Read read, long now) {
    long pause = read.pauseLeft(now);
    tell(read.leader, new FromWorker.ReadOverdue(call, pause > 0 ? Long.valueOf(pause) : null));
  }

  private void reportDelays(long now) {
    if (clock.stalledMillis() > reportedStallMillis) {
      reportedStallMillis = clock.stalledMillis();
      delayed.putAll(open);
    }
    record Audience(String leader, int shard) {}
    var calls = new LinkedHashMap<Audience, List<CallId>>();
    delayed.forEach(
        (call, read) -> {
          if (read.timer.ownMillis(now) > BRIEF_WAIT_MILLIS) {
            var audience = new Audience(read.leader, call.shard());
            calls.computeIfAbsent(audience, _ -> new ArrayList<>()).add(call);
          }
        });
    calls.forEach((to, ids) -> tell(to.leader(), new FromWorker.ReadsDelayed(to.shard(), ids)));
    delayed.values().removeIf(read -> !read.timer.isWaiting());
  }

  void sweep(long now) {
    reportDelays(now);
    jobs.lapsed(now).stream()
        .filter(job -> !requireNonNull(open.get(job)).forgotten)
        .forEach(this::cancel);
    while (!finished.isEmpty() && finished.firstEntry().getValue().expiredAt(now)) {
      forget(finished.firstEntry().getKey());
    }
  }

  private void tell(String coordinator, FromWorker message) {
    effects.accept(new WorkerEffect.Tell(coordinator, message));
  }

  private static final class Read {
    final Version version;
    final boolean speculative;
    final long askedAt;
    final @Nullable Long overdueMillis;
    final CallTimer timer;
    long endedAt;
    String leader;
    boolean forgotten;
    boolean overdue;

    /** Whether no step of its term will ask again. */
    boolean orphaned;

    @Nullable Outcome outcome;
    long tookMillis;

    /** The last {@code Retry-After} that it has waited out while open, and when that came. */
    long pauseMillis;

    long pausedAt;

    /** Kept only while the read is open. */
    @Nullable Json tool;

    Read(ToWorker.Read order, long askedAt, String leader, CallTimer timer) {
      this.timer = timer;
      version = order.version();
      speculative = order.call().speculative();
      tool = order.call().tool();
      overdueMillis = order.call().overdueMillis();
      this.askedAt = askedAt;
      this.leader = leader;
    }

    long bytes() {
      int output = outcome == null ? 0 : outcome.bytes();
      return (long) OVERHEAD_BYTES + version.args().size() + output;
    }

    long pauseLeft(long now) {
      return pauseMillis == 0 ? 0 : Math.max(0, pauseMillis - (now - pausedAt));
    }

    Outcome refusal(long now) {
      return new Outcome.Unknown("no reply within " + overdueMillis + " ms", pauseLeft(now));
    }

    /** It is still open, but only its pause is of use. */
    FromWorker.HeldRead heldAsRefused(CallId call, long now) {
      long age = now - askedAt + 1;
      return new FromWorker.HeldRead(call, version, speculative, age, refusal(now), age);
    }

    boolean expiredAt(long now) {
      return now - endedAt >= MAX_KEPT_MILLIS;
    }

    FromWorker.HeldRead held(CallId call, @Nullable Outcome shown, long now) {
      // Both readings are whole milliseconds, so the real age may be almost one more.
      long age = now - askedAt + 1;
      return new FromWorker.HeldRead(
          call, version, speculative, age, shown == null ? null : withWaits(shown), tookMillis);
    }

    /** A new leader dates the reply by the tool's time, which leaves out this worker's own. */
    private Outcome withWaits(Outcome reply) {
      long waited = endedAt - askedAt - tookMillis;
      long asked = reply.retryAfterMillis();
      long pause = asked > 0 ? Math.min(asked, Long.MAX_VALUE - waited) + waited : 0;
      return switch (reply) {
        case Outcome.NotApplied(var reason, _, var throttled) ->
            new Outcome.NotApplied(reason, pause, throttled);
        case Outcome.Unknown(var reason, _) -> new Outcome.Unknown(reason, pause);
        default -> reply;
      };
    }
  }
}
