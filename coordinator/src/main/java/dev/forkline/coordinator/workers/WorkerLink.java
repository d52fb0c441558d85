package dev.forkline.coordinator.workers;

import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.ShardSet;
import dev.forkline.core.worker.Uplink;
import dev.forkline.transport.Link;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One worker over one link, and what its heartbeats say. */
final class WorkerLink {
  private static final int SILENT_PULSES = Pulse.count(Uplink.SILENCE_MILLIS);

  final Link link;
  final WorkerId id;
  final LinkOrders orders;
  final CallsPerBeat callsPerBeat = new CallsPerBeat();
  final RoundTrip roundTrip = new RoundTrip();
  private final AtomicInteger silentPulses = new AtomicInteger();

  /** The calls that it last reported open for all coordinators, plus those given to it since. */
  final AtomicInteger load = new AtomicInteger();

  /** What its clock is at least ahead of this node's monotonic one. */
  volatile long clockOffset;

  volatile Uplink.Heartbeat heartbeat = new Uplink.Heartbeat(0, false, 0, null);
  volatile long heartbeatAt;
  volatile boolean up;

  /** Null while the worker dials every coordinator. */
  volatile Uplink.@Nullable Ties ties;

  /** Whether this node gives it new calls. A visitor only finishes what it has. */
  volatile boolean picked;

  /** Only the link's thread uses it. */
  int heartbeats;

  /** Of its last heartbeat, on its own clock, so that a pause of this node does not count. */
  volatile long lateMillis;

  /** {@code leaders} gets what this node reports in the worker's place. */
  WorkerLink(Link link, BiConsumer<WorkerId, FromWorker> leaders) {
    this.link = link;
    id = new WorkerId(link.peer().id(), link.peer().incarnation(), link.peer().token());
    orders = new LinkOrders(link, report -> leaders.accept(id, report));
  }

  void send(Downlink message) {
    link.send(link.encode(message));
  }

  String region() {
    return link.peer().region();
  }

  /** Null until the cluster's format can pass it on. */
  @Nullable String toldRegion() {
    return link.format() >= Formats.SIXTH ? region() : null;
  }

  void heard() {
    silentPulses.set(0);
  }

  /** Counts a pulse, and says whether that was one too many. */
  boolean fallsSilent() {
    return up && silentPulses.incrementAndGet() > SILENT_PULSES;
  }

  boolean takesCalls() {
    return up && !heartbeat.draining();
  }

  boolean isVisitor() {
    Uplink.Ties told = ties;
    return told != null && !told.home();
  }

  boolean isTiedTo(ShardSet wanted) {
    Uplink.Ties told = ties;
    return told != null
        && wanted.shards().stream().anyMatch(it -> told.shards().meets(it, wanted.count()));
  }
}
