package dev.forkline.core.shard;

import dev.forkline.core.guard.Gate;
import dev.forkline.core.port.Admission;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.port.Timeshare;
import dev.forkline.core.port.Workers;
import dev.forkline.core.speculation.Planner;
import java.util.function.Consumer;

/**
 * The node around a leader.
 *
 * @param post queues an event for this leader, from any thread, and never delivers it re-entrantly
 */
public record Surroundings(
    Catalog catalog,
    Workers workers,
    Admission admission,
    Gate gate,
    Planner planner,
    Timeshare timeshare,
    Consumer<Event> post) {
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
}
