package dev.forkline.core.shard;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.port.Admission;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.port.ProgramRoom;
import dev.forkline.core.port.Timeshare;
import dev.forkline.core.port.Workers;
import dev.forkline.core.sharing.SharedReads;
import dev.forkline.core.speculation.Planner;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The node around a leader.
 *
 * @param sharedReads null on a node that shares no reads
 * @param post queues an event for this leader, from any thread, and never delivers it re-entrantly
 * @param clockLeadMillis how far the cluster's time, which never goes back, is past the time of day
 * @param reachedBeforeStart a time that the cluster had reached before this node started, or 0
 * @param publicUrl where people reach the console, with no slash at its end; or empty
 */
public record NodePorts(
    Catalog catalog,
    Workers workers,
    Admission admission,
    CallGate gate,
    Planner planner,
    Timeshare timeshare,
    @Nullable SharedReads sharedReads,
    Consumer<Event> post,
    Quarantine quarantine,
    ProgramRoom programs,
    LongSupplier clockLeadMillis,
    long reachedBeforeStart,
    String publicUrl) {
  /** A node with room for any definitions. */
  public NodePorts(
      Catalog catalog,
      Workers workers,
      Admission admission,
      CallGate gate,
      Planner planner,
      Timeshare timeshare,
      @Nullable SharedReads sharedReads,
      Consumer<Event> post,
      Quarantine quarantine) {
    this(
        catalog,
        workers,
        admission,
        gate,
        planner,
        timeshare,
        sharedReads,
        post,
        quarantine,
        ProgramRoom.BOUNDLESS,
        () -> 0,
        0,
        "");
  }

  /** A node on which work takes no time. */
  public NodePorts(
      Catalog catalog,
      Workers workers,
      Admission admission,
      CallGate gate,
      Planner planner,
      Consumer<Event> post) {
    this(catalog, workers, admission, gate, planner, Timeshare.BOUNDLESS, post);
  }

  /** A node that shares no reads. */
  public NodePorts(
      Catalog catalog,
      Workers workers,
      Admission admission,
      CallGate gate,
      Planner planner,
      Timeshare timeshare,
      Consumer<Event> post) {
    this(catalog, workers, admission, gate, planner, timeshare, null, post, Quarantine.none());
  }

  public NodePorts sharingThrough(SharedReads others) {
    return new NodePorts(
        catalog,
        workers,
        admission,
        gate,
        planner,
        timeshare,
        others,
        post,
        quarantine,
        programs,
        clockLeadMillis,
        reachedBeforeStart,
        publicUrl);
  }

  /** A node that parks the workflows which make its leaders throw. */
  public NodePorts suspecting(Quarantine known) {
    return new NodePorts(
        catalog,
        workers,
        admission,
        gate,
        planner,
        timeshare,
        sharedReads,
        post,
        known,
        programs,
        clockLeadMillis,
        reachedBeforeStart,
        publicUrl);
  }

  public NodePorts leadingWallClocksBy(LongSupplier millis, long reached) {
    return new NodePorts(
        catalog,
        workers,
        admission,
        gate,
        planner,
        timeshare,
        sharedReads,
        post,
        quarantine,
        programs,
        millis,
        reached,
        publicUrl);
  }

  public NodePorts reachedAt(String url) {
    return new NodePorts(
        catalog,
        workers,
        admission,
        gate,
        planner,
        timeshare,
        sharedReads,
        post,
        quarantine,
        programs,
        clockLeadMillis,
        reachedBeforeStart,
        url);
  }
}
