package dev.forkline.core.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.reads.WorkflowReads;
import dev.forkline.core.shard.settling.WriteSearches;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.shard.workflow.Runs;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.PoolId;
import dev.forkline.runbook.tool.Tool;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Those who can use a read that an earlier leader has left: workflows, and searches for writes. */
record InheritedReadUsers(Runs runs, Writes writes, WriteSearches searches) {
  boolean exist() {
    return runs.count() > 0 || writes.beingChecked().findAny().isPresent();
  }

  Stream<PoolId> pools() {
    return Stream.concat(
        runs.pools(),
        writes
            .beingChecked()
            .flatMap(
                write ->
                    Stream.ofNullable(
                        PoolId.of(
                            write.id().workflow().namespace(),
                            Tool.of(requireNonNull(write.check()))))));
  }

  @Nullable WorkflowReads readsOf(Version version) {
    WorkflowReads ofSearch = searches.readsOf(version);
    Run run = runs.get(version.workflow());
    return (ofSearch != null || run == null || run.isOver()) ? ofSearch : run.reads();
  }

  void wakeAll() {
    runs.wakeAll();
    searches.wakeAll();
  }
}
