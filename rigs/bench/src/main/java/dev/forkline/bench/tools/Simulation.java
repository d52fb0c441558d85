package dev.forkline.bench.tools;

import static java.util.Objects.requireNonNull;

import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Attempt;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.OwnWrites;
import dev.forkline.bench.workload.ReadMoment;
import dev.forkline.bench.workload.ReplyBody;
import dev.forkline.bench.workload.ServiceWrites;
import dev.forkline.bench.workload.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One set of tools: decides each attempt's outcome when it arrives, and keeps the record. */
final class Simulation {
  private final Setup setup;
  private final World world;
  private final Map<String, Slots> slots;
  private final Map<String, History> histories = new ConcurrentHashMap<>();
  private final Map<String, CallRecord> writesByKey = new ConcurrentHashMap<>();
  private final AtomicLong historiesBegun = new AtomicLong();
  private final ServiceWrites services;
  final AppliedWrites applied = new AppliedWrites();

  /** When the workload's time began. The first call says so, by its workflow's id. */
  private final AtomicLong origin = new AtomicLong();

  record Request(Call call, String step, boolean speculative, @Nullable String idempotencyKey) {}

  /**
   * An attempt in progress. The server calls {@code finish} at the {@link Slots.Stay#end}, then
   * answers.
   */
  record Work(
      CallRecord record,
      Map<String, Object> answer,
      ReadMoment moment,
      LongUnaryOperator end,
      Runnable finish) {}

  private final class History {
    final long number = historiesBegun.incrementAndGet();
    final List<CallRecord> calls = new ArrayList<>();
    final Map<String, Double> writesEndedAt = new HashMap<>(0);
    int forgotten;
    boolean removed;
  }

  private record Outcome(Slots.Stay stay, int status, boolean applied, String requestId) {
    static Outcome atOnce(long now, int status, String requestId) {
      return new Outcome(Slots.Stay.of(now, 0), status, false, requestId);
    }
  }

  Simulation(Setup setup) {
    this.setup = setup;
    world = new World(setup.workload(), setup.seed());
    services = new ServiceWrites(setup.workload());
    slots = Slots.byTool(setup.workload(), setup.slots(), setup.timeScale());
  }

  Setup setup() {
    return setup;
  }

  Work accept(Request request, long now) {
    var call = request.call();
    long argsHash = Draw.hash(call.args());
    var history = histories.computeIfAbsent(call.workflow(), _ -> new History());
    synchronized (history) {
      if (history.removed) {
        return accept(request, now); // Nobody would ever read this call there.
      }
      var key = setup.workload().tool(call.tool()).deduplicates() ? request.idempotencyKey() : null;
      var first = key == null ? null : writesByKey.get(key);
      var outcome =
          first == null
              ? work(call, attemptsSoFar(history, call.tool(), argsHash), history, now)
              : Outcome.atOnce(now, first.ended() > now ? 409 : 200, first.requestId());
      var record = record(request, argsHash, now, outcome);
      if (key != null && outcome.applied()) {
        writesByKey.put(key, record);
      }
      int position = history.calls.size();
      history.calls.add(record);
      // A read sees the world as it was on arrival, so one sent too early gives itself away.
      var moment = services.moment(call, workloadMillis(call, now));
      var answer = world.answer(call, new OwnWrites(history.writesEndedAt, seconds(now)), moment);
      return new Work(
          record, answer, moment, outcome.stay().end(), () -> finish(call, history, position));
    }
  }

  ReplyBody reply(Call call, Work work) {
    var stamp =
        setup.workload().changes() == 0
            ? null
            : world.stamp(call, work.record().arrived(), Micros.now(), work.moment());
    return world.body(call, work.answer(), work.record().requestId(), stamp);
  }

  /** The same time in the workload's seconds, from no origin in particular. */
  private double seconds(long micros) {
    return micros / 1e6 / setup.timeScale();
  }

  private long workloadMillis(Call call, long now) {
    origin.compareAndSet(
        0, now - Micros.of(Arrival.secondsOf(call.workflow()) * setup.timeScale()));
    return Math.round((now - origin.get()) / 1e3 / setup.timeScale());
  }

  /** Changes nothing, so a request for it that fails can be made again. */
  WorkflowRecord recordOf(String workflow) {
    var history = histories.get(workflow);
    if (history == null) {
      return new WorkflowRecord(List.of(), new WorkflowRecord.Receipt(0, 0));
    }
    synchronized (history) {
      int count = history.calls.size();
      return new WorkflowRecord(
          List.copyOf(history.calls.subList(history.forgotten, count)),
          new WorkflowRecord.Receipt(history.number, count));
    }
  }

  /** Forgets the calls that the receipt is for. Any that came since stay, as leftovers. */
  void forget(String workflow, WorkflowRecord.Receipt receipt) {
    var history = histories.get(workflow);
    if (history != null && history.number == receipt.history()) {
      synchronized (history) {
        history.forgotten = Math.clamp(receipt.count(), history.forgotten, history.calls.size());
        if (history.forgotten == history.calls.size()) {
          history.removed = true;
          applied.forget(workflow);
          histories.remove(workflow, history);
        }
      }
    }
  }

  Map<String, List<CallRecord>> leftovers(String prefix) {
    var records = new HashMap<String, List<CallRecord>>();
    for (var workflow : histories.keySet()) {
      if (workflow.startsWith(prefix)) {
        records.put(workflow, recordOf(workflow).calls());
      }
    }
    return records;
  }

  private Outcome work(Call call, int number, History history, long now) {
    var attempt = world.attempt(call, number);
    double hold = history.calls.isEmpty() ? setup.holdSeconds() : 0;
    long length = Micros.of(attempt.seconds() * setup.timeScale() + hold);
    var limit = slots.get(call.tool());
    var stay = limit == null ? Slots.Stay.of(now, length) : limit.take(now, length);
    if (stay == null) {
      int refusal =
          switch (requireNonNull(limit).full()) {
            case FAILS -> 503;
            case DROPS -> CallRecord.DROPPED;
            case THROTTLES, QUEUES, SHARES -> 429;
          };
      return Outcome.atOnce(now, refusal, "");
    }
    int status =
        switch (attempt.fate()) {
          case ANSWERED -> 200;
          case FAILED -> 503;
          case LOST -> CallRecord.LOST;
        };
    boolean applied =
        setup.workload().tool(call.tool()).writes() && attempt.fate() != Attempt.Fate.FAILED;
    var requestId = "req-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    return new Outcome(stay, status, applied, requestId);
  }

  // A refusal is no attempt: otherwise a full tool would change which latency a call gets.
  private static int attemptsSoFar(History history, String tool, long argsHash) {
    int attempts = 0;
    for (var call : history.calls) {
      if (call.argsHash() == argsHash && call.tool().equals(tool) && !call.requestId().isEmpty()) {
        attempts++;
      }
    }
    return attempts;
  }

  private CallRecord record(Request request, long argsHash, long now, Outcome outcome) {
    return new CallRecord(
        request.step(),
        request.call().tool(),
        argsHash,
        setup.keepsArgs() ? request.call().args() : null,
        request.speculative(),
        now,
        outcome.stay().started(),
        outcome.stay().end().applyAsLong(now),
        outcome.status(),
        outcome.applied(),
        outcome.requestId());
  }

  private void finish(Call call, History history, int position) {
    synchronized (history) {
      var record = history.calls.get(position);
      long now = Micros.now();
      history.calls.set(position, record.endedAt(now));
      if (record.applied()) {
        services.wrote(call);
        history.writesEndedAt.put(call.tool(), seconds(now));
      }
    }
  }
}
