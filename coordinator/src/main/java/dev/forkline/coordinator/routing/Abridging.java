package dev.forkline.coordinator.routing;

import dev.forkline.core.state.Phase;
import dev.forkline.store.Summary;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the approvals' messages in a shard's page, which could otherwise take 64 MiB. Every row
 * stays, since a short page means that there are no more. The first row is always whole.
 */
public final class Abridging {
  /** For the pages of all shards together. */
  private static final int MOST_CHARS = 4 << 20;

  /** No text is meant to hold this. A message that is just this only makes a page end early. */
  private static final String LEFT_OUT = "\uffff";

  private Abridging() {}

  /** Whether its message was left out. A listing that begins with this row has it. */
  public static boolean lacksMessage(Summary row) {
    return row.phase() instanceof Phase.Approving asks && asks.message().equals(LEFT_OUT);
  }

  static List<Summary> of(List<Summary> page, int shards) {
    var rows = new ArrayList<Summary>();
    long room = MOST_CHARS / shards;
    for (Summary row : page) {
      if (row.phase() instanceof Phase.Approving asks) {
        rows.add(room < 0 ? withoutMessage(row, asks) : row);
        room -= asks.message().length();
      } else {
        rows.add(row);
      }
    }
    return rows;
  }

  private static Summary withoutMessage(Summary row, Phase.Approving asks) {
    return new Summary(
        row.key(),
        row.runbook(),
        row.status(),
        row.startedAt(),
        row.endedAt(),
        row.committed(),
        new Phase.Approving(asks.step(), LEFT_OUT, asks.since(), asks.until(), asks.deadline()));
  }
}
