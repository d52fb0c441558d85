package dev.forkline.worker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.transport.Link;
import java.util.function.BiConsumer;

/**
 * Reads' small results that wait for a slow line. A leader that did not hear of them would make
 * those reads again, behind the same queue. Only the worker's thread uses it.
 */
final class WaitingResults {
  /** The lists pass the results, so they must leave them most of the line. */
  private static final int LISTED_EACH_MILLISECOND = 2;

  private record Result(Link link, CallId call) {}

  private record Audience(Link link, int shard) {}

  private final Multiset<Result> waiting = LinkedHashMultiset.create();
  private long reportAt;

  /** Returns what is to run once it has left or been dropped. */
  Runnable add(Link link, CallId call) {
    var result = new Result(link, call);
    waiting.add(result);
    return () -> waiting.remove(result);
  }

  /** Due with each heartbeat. */
  void report(long now, BiConsumer<Link, FromWorker> tell) {
    if (now < reportAt) {
      return;
    }
    reportAt = now + waiting.size() / LISTED_EACH_MILLISECOND;
    waiting.elementSet().stream()
        .collect(
            groupingBy(
                it -> new Audience(it.link(), it.call().shard()), mapping(Result::call, toList())))
        .forEach(
            (to, calls) -> tell.accept(to.link(), new FromWorker.ReadsDelayed(to.shard(), calls)));
  }
}
