package dev.forkline.store.listing;

import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import java.util.List;

/**
 * What keeps an ended workflow's id taken, also after its history has gone.
 *
 * @param number its place in the order in which this shard's workflows ended
 */
public record Ending(
    long number, String request, Status status, int committed, long startedAt, long endedAt) {

  /** The progress that stands in for the real one once the history has gone. */
  public Progress shrunk() {
    var phase = new Phase.Ended(status, null, null, endedAt, List.of(), List.of(), null);
    return new Progress(request, committed, phase, List.of(), null);
  }
}
