package dev.forkline.core.shard.settling;

import dev.forkline.core.protocol.FindMessage;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.keys.KeyLocks;
import dev.forkline.core.shard.reads.ReadParts;
import dev.forkline.core.shard.reads.WorkflowReads;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.shard.workflow.Runs;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.state.Write;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A leader's {@link WriteSearch}es: one for each write, for as long as that is being checked. */
public final class WriteSearches {
  private final ReadParts parts;
  private final Runs runs;
  private final SharerTrials trials;
  private final Map<String, WriteSearch> byName = new LinkedHashMap<>();

  public WriteSearches(ReadParts parts, Runs runs, ShardMail mail, KeyLocks keys) {
    trials = new SharerTrials(parts.context(), mail, keys, runs);
    this.parts = parts;
    this.runs = runs;
  }

  /** Begins or ends the search for a write that may have moved. */
  public void follow(WriteDriver write) {
    if (write.state().stage() instanceof Write.Stage.Checking) {
      byName.computeIfAbsent(
          WriteSearch.nameFor(write.order().id()),
          _ -> WriteSearch.start(parts, runs, trials, write));
    } else if (!byName.isEmpty()) {
      WriteSearch over = byName.remove(WriteSearch.nameFor(write.order().id()));
      if (over != null) {
        over.close();
      }
    }
  }

  /** The reads of the search that would make this call, which an earlier leader has left. */
  public @Nullable WorkflowReads readsOf(Version version) {
    WriteSearch search = byName.get(version.nonce());
    return search == null ? null : search.reads();
  }

  public void on(FindMessage message) {
    trials.on(message);
  }

  public void wakeAll() {
    byName.values().forEach(WriteSearch::wake);
  }

  public void resign() {
    byName.values().forEach(WriteSearch::close);
  }
}
