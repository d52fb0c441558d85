package dev.forkline.core.worker;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WriteId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reports that a pool's worker owes its gateway over one link. A link loses nothing while it
 * lasts, so a call that was put on it is open until its end has come back. The gateway says so to
 * the leaders in the worker's place, and no proof of life crosses the line. It only ever says that
 * a call is open, which delays a leader's verdict and never changes one.
 */
public final class OwedReports {
  public static final long TICK_MILLIS = 500;

  /** A call whose leader has gone must not keep its place at the worker. */
  private static final int READY_TICKS = 20;

  /** A leader that missed a {@code ReadLeft} would hold a token for as long as a job runs. */
  private static final int LEFT_TICKS = 10;

  private static final long LEASE_TICKS = ToWorker.Renew.LASTS_MILLIS / TICK_MILLIS;

  /** A read, or what is staged for a write. Its times are ticks. */
  private static final class Call {
    Phase phase = Phase.UNDER_WAY;
    long since;

    /** Of a job that its worker has been told to keep for as long as the link lasts. */
    @Nullable Long renewedAt;

    boolean overdue;

    Call(long since) {
      this.since = since;
    }
  }

  private enum Phase {
    UNDER_WAY,
    READY,
    LEFT
  }

  private static final class Write {
    /** If so, its worker tells all that changes. Otherwise it owes one answer. */
    final boolean wasStaged;

    FromWorker.WriteOpen news;
    boolean asked;

    Write(boolean wasStaged, CallId call, WriteId write) {
      this.wasStaged = wasStaged;
      news = new FromWorker.WriteOpen(call, write, 0L);
    }
  }

  private final Map<CallId, Call> calls = new LinkedHashMap<>();
  private final Map<CallId, Write> writes = new LinkedHashMap<>();

  /** By their ticks. A question may have left its leader before the outcome got there. */
  private final Map<CallId, Long> justEnded = new HashMap<>();

  private final Consumer<FromWorker> leaders;
  private final Consumer<ToWorker> worker;
  private long ticks;

  public OwedReports(Consumer<FromWorker> leaders, Consumer<ToWorker> worker) {
    this.leaders = leaders;
    this.worker = worker;
  }

  /** Notes a leader's order, and returns whether it is to cross the line. */
  public boolean passes(ToWorker order) {
    switch (order) {
      case ToWorker.Read read -> expect(read.call().id());
      case ToWorker.StageRead staged -> expect(staged.read().call().id());
      case ToWorker.StageWrite staged -> expect(staged.call().id());
      case ToWorker.GoRead go -> move(go.call(), Phase.READY, Phase.UNDER_WAY);
      case ToWorker.GoWrite(var staged, ToWorker.Release(var call, var write, _)) -> {
        calls.remove(staged);
        writes.put(call.id(), new Write(true, call.id(), write));
      }
      case ToWorker.Withdraw(var staged) ->
          calls.computeIfPresent(staged, (_, call) -> call.phase == Phase.LEFT ? call : null);
      case ToWorker.Renew renew when renew.questions().isEmpty() -> {
        renew(renew.jobs());
        return false;
      }
      case ToWorker.Renew renew -> renew.questions().forEach(this::expect);
      case ToWorker.Adopt _ ->
          calls.values().stream()
              .filter(call -> call.renewedAt != null)
              .forEach(job -> job.renewedAt = ticks);
      case ToWorker.Forget(var reads) ->
          reads.stream()
              .map(calls::get)
              .filter(Objects::nonNull)
              .forEach(read -> read.overdue = false);
      case ToWorker.Inquire inquiry -> {
        return !answersLater(inquiry);
      }
      default -> {}
    }
    return true;
  }

  /** The worker hears of each open job once. From then on, its lease is kept here. */
  private void renew(List<CallId> jobs) {
    var news = new ArrayList<CallId>();
    for (CallId id : jobs) {
      Call job = calls.get(id);
      if (job == null || job.renewedAt == null) {
        news.add(id);
      }
      if (job != null) {
        job.renewedAt = ticks;
      }
    }
    if (!news.isEmpty()) {
      worker.accept(new ToWorker.Renew(news));
    }
  }

  private void expect(CallId call) {
    calls.putIfAbsent(call, new Call(ticks));
  }

  private void move(CallId id, Phase from, Phase to) {
    Call call = calls.get(id);
    if (call != null && call.phase == from) {
      call.phase = to;
      call.since = to == Phase.UNDER_WAY ? 0 : ticks;
    }
  }

  private boolean answersLater(ToWorker.Inquire inquiry) {
    if (justEnded.containsKey(inquiry.call())) {
      return true;
    }
    Write write = writes.get(inquiry.call());
    if (write == null) {
      writes.put(inquiry.call(), new Write(false, inquiry.call(), inquiry.write()));
      return false;
    }
    write.asked = true;
    // A shard that has lost its log can use an id twice.
    return write.news.write().equals(inquiry.write());
  }

  /** Notes a report that has been passed on to its leader. */
  public void heard(FromWorker report) {
    switch (report) {
      case FromWorker.ReadEnded read -> calls.remove(read.call());
      case FromWorker.ReadDropped read -> calls.remove(read.call());
      case FromWorker.ReadLeft read -> move(read.call(), Phase.UNDER_WAY, Phase.LEFT);
      case FromWorker.ReadOverdue(var id, var pause) when pause == null -> {
        Call read = calls.get(id);
        if (read != null) {
          read.overdue = true;
        }
      }
      case FromWorker.Ready(var call) -> {
        expect(call);
        move(call, Phase.UNDER_WAY, Phase.READY);
      }
      case FromWorker.WriteEnded ended -> {
        if (writes.remove(ended.call()) != null) {
          justEnded.put(ended.call(), ticks);
        }
      }
      case FromWorker.WriteOpen open -> {
        Write write = writes.get(open.call());
        if (write != null && write.wasStaged) {
          write.news = open;
        } else {
          writes.remove(open.call());
        }
      }
      default -> {}
    }
  }

  /** {@code heard} says whether any bytes have come from the worker since the last tick. */
  public void tick(boolean heard) {
    ticks++;
    justEnded.values().removeIf(at -> ticks - at > 1);
    var open = new LinkedHashMap<Integer, List<CallId>>();
    var abandoned = new ArrayList<CallId>();
    var lapsed = new ArrayList<CallId>();
    calls.forEach(
        (id, call) -> {
          if (call.renewedAt != null && ticks - call.renewedAt > LEASE_TICKS) {
            call.renewedAt = null;
            lapsed.add(id);
          }
          if (call.overdue) {
            leaders.accept(new FromWorker.ReadOverdue(id));
          }
          long age = ticks - call.since;
          if (call.phase == Phase.READY && age > READY_TICKS) {
            abandoned.add(id);
          } else if (age > 1) {
            open.computeIfAbsent(id.shard(), _ -> new ArrayList<>()).add(id);
            if (call.phase == Phase.READY && heard) {
              leaders.accept(new FromWorker.Ready(id));
            } else if (call.phase == Phase.LEFT && age % LEFT_TICKS == 0) {
              leaders.accept(new FromWorker.ReadLeft(id));
            }
          }
        });
    open.forEach((shard, ids) -> leaders.accept(new FromWorker.ReadsDelayed(shard, ids)));
    if (!lapsed.isEmpty()) {
      worker.accept(new ToWorker.Forget(lapsed));
    }
    for (CallId id : abandoned) {
      calls.remove(id);
      worker.accept(new ToWorker.Withdraw(id));
    }
    for (Write write : writes.values()) {
      if (heard && write.asked) {
        write.asked = false;
        leaders.accept(write.news);
      }
    }
  }

  public boolean isEmpty() {
    return calls.isEmpty() && writes.isEmpty() && justEnded.isEmpty();
  }
}
