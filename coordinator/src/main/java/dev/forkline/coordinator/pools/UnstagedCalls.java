package dev.forkline.coordinator.pools;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.pools.GatewayMail.Nothing;
import dev.forkline.coordinator.pools.GatewayMail.Order;
import dev.forkline.coordinator.pools.GatewayMail.Probe;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.OrderPacker;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * For a pool's worker of release 0.3 or earlier, and for any until the cluster has the sixth
 * format. Its orders wait for the line with their deadlines running, and after their leaders' last
 * look.
 */
final class UnstagedCalls {
  /** More than half the longest time that a leader gives an order, after four that came late. */
  private static final long LONGEST_READ_MILLIS = 24_000;

  private static final long LONGEST_WRITE_MILLIS = 48_000;

  private record Attempt(WorkerId worker, CallId call) {}

  /** An order that no later one would outlast. The times are on its worker's clock. */
  private record LastChance(String pool, long sentAt, long deadline) {}

  private final GatewayPost post;
  private final PoolTrust trust;
  private final PoolRoster roster;
  private final Map<CallId, CompletableFuture<?>> waiting = new ConcurrentHashMap<>();
  private final Map<Attempt, LastChance> lastChances = new ConcurrentHashMap<>();

  /** The last look at each open write that a gateway has been sent, and may not have sent on. */
  private final Map<Attempt, BooleanSupplier> passedOn = new ConcurrentHashMap<>();

  UnstagedCalls(GatewayPost post, PoolTrust trust, PoolRoster roster) {
    this.post = post;
    this.trust = trust;
    this.roster = roster;
  }

  /** A command's small order comes late for want of a place, which is no reason to fail. */
  void note(WorkerId worker, ToWorker.Read read) {
    ToolCall call = read.call();
    if (read.deadline() != Long.MAX_VALUE
        && read.deadline() > clock(worker) + LONGEST_READ_MILLIS
        && (call.args().size() > ByteBudget.SMALL_BYTES
            || Tool.of(call.tool()).command() == null)) {
      noteLastChance(worker, call.id(), read.deadline());
    }
  }

  private void noteLastChance(WorkerId worker, CallId call, long deadline) {
    lastChances.put(
        new Attempt(worker, call),
        new LastChance(requireNonNull(worker.pool()).name(), clock(worker), deadline));
  }

  private long clock(WorkerId worker) {
    return roster.group(requireNonNull(worker.pool())).clockMillis(worker);
  }

  /**
   * A site that has been cut off seems linked for some seconds, and a write that was sent to it
   * then would be in doubt. So each waits here until its worker is heard.
   */
  void release(WorkerId worker, ToWorker.Release release, BooleanSupplier mayLeave) {
    CallId call = release.call().id();
    if (release.deadline() > clock(worker) + LONGEST_WRITE_MILLIS) {
      noteLastChance(worker, call, release.deadline());
    }
    CompletableFuture<?> gone =
        post.ask(worker, GatewayMail.PROBE, new Probe(worker), Uplink.POOL_SILENCE_MILLIS)
            .handle(
                (_, failure) ->
                    passOn(worker, release, () -> failure == null && mayLeave.getAsBoolean()))
            .thenCompose(passed -> passed);
    waiting.put(call, gone);
    gone.whenComplete((_, _) -> waiting.remove(call));
  }

  /** Completes once no later order can overtake it. */
  private CompletableFuture<Nothing> passOn(
      WorkerId worker, ToWorker.Release release, BooleanSupplier mayLeave) {
    var order = new Order(worker, OrderPacker.packAlone(release), trust.holdsMark());
    if (roster.gatewayOf(worker) == null || !mayLeave.getAsBoolean()) {
      post.reportUnsent(worker, release);
      return completedFuture(new Nothing());
    }
    passedOn.put(new Attempt(worker, release.call().id()), mayLeave);
    if (GatewayPost.mayBeLarge(release.call())) {
      return post.ask(worker, GatewayMail.LARGE_ORDER, order, Uplink.POOL_SILENCE_MILLIS);
    }
    post.send(order);
    return completedFuture(new Nothing());
  }

  /** An inquiry that overtook its write would stop that from ever being sent. */
  void sendBehind(CallId write, WorkerId worker, ToWorker order) {
    waiting
        .getOrDefault(write, completedFuture(new Nothing()))
        .whenComplete((_, _) -> post.send(new Order(worker, OrderPacker.packAlone(order), 0)));
  }

  /** Called at every pulse. A gateway knows of no cancel, so it is told what must not leave. */
  void check() {
    lastChances.keySet().removeIf(attempt -> roster.gatewayOf(attempt.worker()) == null);
    passedOn.forEach(
        (attempt, mayLeave) -> {
          if (roster.gatewayOf(attempt.worker()) == null) {
            passedOn.remove(attempt);
          } else if (!mayLeave.getAsBoolean()) {
            passedOn.remove(attempt);
            sendBehind(
                attempt.call(), attempt.worker(), new ToWorker.Forget(List.of(attempt.call())));
          }
        });
  }

  /** The report as its leader is to hear it. */
  FromWorker judge(WorkerId worker, FromWorker report) {
    return switch (report) {
      case FromWorker.WriteEnded(var call, var write, var outcome, _, _) -> {
        passedOn.remove(new Attempt(worker, call));
        yield lateness(worker, call, outcome)
            .<FromWorker>map(
                late -> new FromWorker.WriteEnded(call, write, tooSlow(late), spent(late)))
            .orElse(report);
      }
      case FromWorker.ReadEnded(var call, var outcome, _) ->
          lateness(worker, call, outcome)
              .<FromWorker>map(late -> new FromWorker.ReadEnded(call, tooSlow(late), spent(late)))
              .orElse(report);
      case FromWorker.ReadDropped dropped -> {
        lastChances.remove(new Attempt(worker, dropped.call()));
        yield report;
      }
      default -> report;
    };
  }

  /**
   * Leaders would try such a call for ever, so its time is charged as if its tool had refused it.
   */
  private Optional<LastChance> lateness(WorkerId worker, CallId call, Outcome outcome) {
    // A worker that drains gives an order back at once.
    return Optional.ofNullable(lastChances.remove(new Attempt(worker, call)))
        .filter(
            late ->
                outcome instanceof Outcome.NotSent
                    && clock(worker) - late.sentAt() >= spent(late) / 2);
  }

  private static long spent(LastChance late) {
    return late.deadline() - late.sentAt();
  }

  private static Outcome tooSlow(LastChance late) {
    return new Outcome.NotApplied(
        "no worker of pool "
            + late.pool()
            + " could send it in time; their line may be too slow for its arguments",
        0,
        false);
  }
}
