package dev.forkline.coordinator.pools;

import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.pools.GatewayMail.Member;
import dev.forkline.coordinator.pools.GatewayMail.Nothing;
import dev.forkline.coordinator.workers.LinkOrders;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.OwedReports;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Limits;
import dev.forkline.transport.Link;
import dev.forkline.transport.PoolSocket;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One pool's worker over one link, at its gateway. */
final class PoolLink {
  private static final byte[] ECHO = Codec.encode(new Downlink.Echo(false), PoolSocket.FORMAT);
  private static final byte[] QUESTION = Codec.encode(new Downlink.Echo(true), PoolSocket.FORMAT);
  private static final int BUSY_PULSES = Pulse.count(Uplink.POOL_SILENCE_MILLIS);
  private static final int IDLE_PULSES = BUSY_PULSES + Pulse.count(Uplink.IDLE_HEARTBEAT_MILLIS);

  /** How far its clock may stray from what the others were told, before they are told again. */
  private static final long CLOCK_SLACK_MILLIS = 250;

  private static final int TICK_PULSES = Pulse.count(OwedReports.TICK_MILLIS);

  /** About what an offer takes while it waits for room. */
  private static final int OFFER_BYTES = 512;

  final Link link;
  final WorkerId id;
  final PoolAccount account;
  final AtomicInteger offers = new AtomicInteger();
  private final LinkOrders orders;
  private final Queue<CompletableFuture<Nothing>> probes = new ConcurrentLinkedQueue<>();
  private final AtomicInteger pulsesLeft = new AtomicInteger(IDLE_PULSES);
  private final AtomicInteger unechoedPulses = new AtomicInteger();
  private @Nullable Member member;

  /** Null if its worker is of an earlier release, which speaks for itself. It is its own lock. */
  private final @Nullable OwedReports owed;

  private final AtomicBoolean heardSinceTick = new AtomicBoolean();
  private int pulses;

  PoolLink(Link link, PoolAccount account, BiConsumer<WorkerId, FromWorker> leaders) {
    this.link = link;
    this.account = account;
    id = new WorkerId(link.peer().id(), link.peer().incarnation(), link.peer().token());
    orders =
        new LinkOrders(
            link,
            report -> {
              leaders.accept(id, report);
              onPassedOn(report);
            });
    owed =
        link.format() < Formats.SIXTH
            ? null
            : new OwedReports(
                report -> leaders.accept(id, report), order -> orders.send(order, () -> true));
  }

  void order(ToWorker order, BooleanSupplier mayLeave) {
    if (owed != null) {
      synchronized (owed) {
        if (!owed.passes(order)) {
          return;
        }
      }
    }
    // A worker can have as many of these as it likes.
    if (!(order instanceof ToWorker.Withdraw)) {
      account.ordered();
    }
    orders.send(order, mayLeave);
  }

  void onPassedOn(FromWorker report) {
    if (owed != null) {
      synchronized (owed) {
        owed.heard(report);
      }
    }
  }

  /** Called at every pulse. */
  void answerForWorker() {
    if (owed != null && ++pulses % TICK_PULSES == 0) {
      synchronized (owed) {
        owed.tick(heardSinceTick.getAndSet(false));
      }
    }
  }

  /** Whether it is known to have no call. */
  boolean isIdle() {
    if (owed == null) {
      return false;
    }
    synchronized (owed) {
      return owed.isEmpty();
    }
  }

  void send(Downlink message) {
    link.send(link.encode(message));
  }

  /** Completes at its next heartbeat, unless it is draining. */
  CompletableFuture<Nothing> probe() {
    var heard = new CompletableFuture<Nothing>();
    probes.add(heard);
    account.ordered();
    link.send(QUESTION);
    return heard;
  }

  /** Returns what the other coordinators must be told, if anything. On the link's thread. */
  @Nullable Member onHeartbeat(Uplink.Heartbeat beat, int clusterFormat, long now) {
    pulsesLeft.set(beat.openCalls() > 0 ? BUSY_PULSES : IDLE_PULSES);
    echo();
    for (var probe = probes.poll(); probe != null; probe = probes.poll()) {
      if (beat.draining()) {
        probe.completeExceptionally(new UnavailableException("The worker is draining."));
      } else {
        probe.complete(new Nothing());
      }
    }
    long clock = Math.clamp(beat.clockMillis(), 0, Limits.MAX_DURATION_MILLIS);
    long offset = clock - now - CLOCK_SLACK_MILLIS;
    Boolean stages = (owed != null && clusterFormat >= Formats.SIXTH) ? true : null;
    if (member != null
        && Objects.equals(member.stages(), stages)
        && member.draining() == beat.draining()
        && Math.abs(offset - member.clockOffset()) <= CLOCK_SLACK_MILLIS) {
      return null;
    }
    member =
        new Member(id, member == null ? clock : member.linkedAt(), offset, beat.draining(), stages);
    return member;
  }

  /** On a slow line its heartbeats may wait behind these, so they stand in for one. */
  void onBytes() {
    heardSinceTick.set(true);
    pulsesLeft.accumulateAndGet(BUSY_PULSES, Math::max);
    if (unechoedPulses.get() > Pulse.count(2 * Uplink.HEARTBEAT_MILLIS)) {
      echo();
    }
  }

  private void echo() {
    unechoedPulses.set(0);
    link.send(ECHO);
    if (owed == null) {
      orders.reportDelays();
    }
  }

  /** Counts a pulse, and says whether that was one too many. */
  boolean fallsSilent() {
    unechoedPulses.incrementAndGet();
    return pulsesLeft.decrementAndGet() < 0;
  }

  /** What it makes this node keep, beside its share of the room for large reports. */
  long heldBytes() {
    return orders.waitingBytes() + (long) offers.get() * OFFER_BYTES;
  }
}
