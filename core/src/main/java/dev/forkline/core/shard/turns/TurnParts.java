package dev.forkline.core.shard.turns;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.resolve.OutputCheck;
import dev.forkline.runbook.scope.Scope;
import java.util.stream.Collectors;

/** What the turns of one workflow's writes use. */
record TurnParts(Context context, TurnHost host, Writes writes, ShardMail mail) {
  OutputCheck outputCheck(Step step, Scope scope, OutputCheck.Place place) {
    Prefix prefix = host.prefix();
    var tools =
        prefix.runbook().tools().stream().collect(Collectors.toMap(name -> name, prefix::tool));
    var check =
        OutputCheck.of(
            prefix.runbook(), step, scope, place, new TrialRequests(tools, prefix.dialect()));
    return host.progress().wasCancelled() ? check.afterCancel(host.progress().asksUndo()) : check;
  }
}
