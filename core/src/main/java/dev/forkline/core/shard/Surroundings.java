package dev.forkline.core.shard;

import dev.forkline.core.guard.Gate;
import dev.forkline.core.port.Admission;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.port.ProgramRoom;
import dev.forkline.core.port.Timeshare;
import dev.forkline.core.port.Workers;
import dev.forkline.core.sharing.Commons;
import dev.forkline.core.speculation.Planner;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The node around a leader.
 *
 * @param commons null on a node that shares no reads
 * @param post queues an event for this leader, from any thread, and never delivers it re-entrantly
 * @param clockLeadMillis how far the cluster's time, which never goes back, is past the time of day
 */
public record Surroundings(
    Catalog catalog,
    Workers workers,
    Admission admission,
    Gate gate,
    Planner planner,
    Timeshare timeshare,
    @Nullable Commons commons,
    Consumer<Event> post,
    Suspects suspects,
    ProgramRoom programs,
    LongSupplier clockLeadMillis) {
  /** A node with room for any definitions. */
  public Surroundings(
      Catalog catalog,
      Workers workers,
      Admission admission,
      Gate gate,
      Planner planner,
      Timeshare timeshare,
      @Nullable Commons commons,
      Consumer<Event> post,
      Suspects suspects) {
    this(
        catalog,
        workers,
        admission,
        gate,
        planner,
        timeshare,
        commons,
        post,
        suspects,
        ProgramRoom.BOUNDLESS,
        () -> 0);
  }

  /** A node on which work takes no time. */
  public Surroundings(
      Catalog catalog,
      Workers workers,
      Admission admission,
      Gate gate,
      Planner planner,
      Consumer<Event> post) {
    this(catalog, workers, admission, gate, planner, Timeshare.BOUNDLESS, post);
  }

  /** A node that shares no reads. */
  public Surroundings(
      Catalog catalog,
      Workers workers,
      Admission admission,
      Gate gate,
      Planner planner,
      Timeshare timeshare,
      Consumer<Event> post) {
    this(catalog, workers, admission, gate, planner, timeshare, null, post, Suspects.none());
  }

  public Surroundings sharingThrough(Commons others) {
    return new Surroundings(
        catalog,
        workers,
        admission,
        gate,
        planner,
        timeshare,
        others,
        post,
        suspects,
        programs,
        clockLeadMillis);
  }

  /** A node that parks the workflows which make its leaders throw. */
  public Surroundings suspecting(Suspects known) {
    return new Surroundings(
        catalog,
        workers,
        admission,
        gate,
        planner,
        timeshare,
        commons,
        post,
        known,
        programs,
        clockLeadMillis);
  }

  public Surroundings leadingWallClocksBy(LongSupplier millis) {
    return new Surroundings(
        catalog, workers, admission, gate, planner, timeshare, commons, post, suspects, programs,
        millis);
  }
}
