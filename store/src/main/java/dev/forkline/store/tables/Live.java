package dev.forkline.store.tables;

import dev.forkline.core.state.Fact;
import dev.forkline.store.listing.Caption;
import org.jspecify.annotations.Nullable;

/**
 * A live workflow's last progress.
 *
 * <p>Most steps change nothing but their count, so only that is kept. A fact that was kept until
 * the next step would be copied by the collector, on every replica.
 */
public final class Live {
  public final StoredHistory history;
  public final @Nullable Caption caption;
  private Fact.Advanced kept;
  private int committed;

  /** Whether the last snapshot has it as it is. Only the writer uses this. */
  boolean stored;

  /** Whether any snapshot has had it. */
  public boolean hasRows;

  public Live(
      Fact.Advanced first, StoredHistory history, @Nullable Caption caption, boolean stored) {
    this.caption = caption;
    this.history = history;
    this.hasRows = stored;
    this.kept = first;
    this.committed = first.progress().committed();
    this.stored = stored;
  }

  public synchronized void advance(Fact.Advanced next) {
    committed = next.progress().committed();
    if (!next.equals(last())) {
      kept = next;
    }
    stored = false;
  }

  public synchronized Fact.Advanced last() {
    return new Fact.Advanced(
        kept.key(), kept.runbook(), kept.startedAt(), kept.progress().withCommitted(committed));
  }
}
