package dev.forkline.coordinator.routing;

import dev.forkline.core.state.Phase;
import dev.forkline.store.listing.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Bounds the approvals' messages and the labels in a shard's page, which could otherwise take 64
 * MiB. Every row stays, since a short page means that there are no more. The first row is always
 * whole.
 */
public final class PageTrimmer {
  /** For the pages of all shards together. */
  private static final int MOST_CHARS = 4 << 20;

  /** No text is meant to hold this. A message that is just this only makes a page end early. */
  private static final String LEFT_OUT = "\uffff";

  private PageTrimmer() {}

  /** About what a label costs beside its text. */
  private static final int CHARS_PER_LABEL = 64;

  /** Whether its message and labels were left out. A listing that begins with this row has them. */
  public static boolean isAbridged(Summary row) {
    return row.labels().containsKey(LEFT_OUT)
        || (row.phase() instanceof Phase.Approving asks && asks.message().equals(LEFT_OUT));
  }

  static List<Summary> of(List<Summary> page, int shards) {
    var rows = new ArrayList<Summary>();
    long room = MOST_CHARS / shards;
    for (Summary row : page) {
      rows.add(room < 0 ? abridged(row) : row);
      room -= row.phase() instanceof Phase.Approving asks ? charsOf(asks) : 0;
      for (var label : row.labels().entrySet()) {
        room -= CHARS_PER_LABEL + label.getKey().length() + label.getValue().length();
      }
    }
    return rows;
  }

  private static int charsOf(Phase.Approving asks) {
    return asks.message().length()
        + (asks.deciders() == null ? 0 : asks.deciders().toString().length());
  }

  private static Summary abridged(Summary whole) {
    Summary row = whole.labels().isEmpty() ? whole : whole.withLabels(Map.of(LEFT_OUT, ""));
    return row.phase() instanceof Phase.Approving asks
        ? row.withPhase(
            new Phase.Approving(
                asks.step(), LEFT_OUT, asks.since(), asks.until(), asks.deadline(), null))
        : row;
  }
}
