package dev.forkline.worker;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Tool;
import dev.forkline.transport.Link;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads' small results that wait for a slow line. A leader that did not hear of them would make
 * those reads again, behind the same queue. Only the worker's thread uses it.
 */
final class WaitingResults {
  private static final class Result {
    final Link link;
    final CallId call;
    final @Nullable Json tool;
    long dueAt;

    Result(Link link, CallId call, @Nullable Json tool) {
      this.link = link;
      this.call = call;
      this.tool = tool;
    }

    /** Each word of it makes its leader wait for so long, and two seconds more. */
    long timeoutMillis() {
      try {
        return tool == null ? 0 : Tool.of(tool).timeoutMillis();
      } catch (IllegalArgumentException unusable) {
        return 0;
      }
    }
  }

  private record Audience(Link link, int shard) {}

  private final Set<Result> waiting = new LinkedHashSet<>();
  private long reportAt;

  /** Returns what is to run once it has left or been dropped. Its tool may no longer be known. */
  Runnable add(Link link, CallId call, @Nullable Json tool) {
    var result = new Result(link, call, tool);
    waiting.add(result);
    return () -> waiting.remove(result);
  }

  /** Due with each heartbeat. */
  void report(long now, BiConsumer<Link, FromWorker> tell) {
    if (now < reportAt) {
      return;
    }
    reportAt = now;
    var lists = new LinkedHashMap<Audience, List<CallId>>();
    for (Result result : waiting) {
      if (now >= result.dueAt) {
        result.dueAt = now + result.timeoutMillis();
        var audience = new Audience(result.link, result.call.shard());
        lists.computeIfAbsent(audience, _ -> new ArrayList<>()).add(result.call);
        reportAt++; // The lists pass the results, so they name a thousand a second at most.
      }
    }
    lists.forEach(
        (to, calls) -> tell.accept(to.link(), new FromWorker.ReadsDelayed(to.shard(), calls)));
  }
}
