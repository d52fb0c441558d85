package dev.forkline.worker.command;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.ImmutableSet;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** One look at all the processes that run. */
final class ProcessTable {
  private final List<ProcessEntry> running = ProcessEntry.allRunning();
  private final Map<Integer, List<ProcessEntry>> children =
      running.stream().collect(groupingBy(ProcessEntry::parent));

  List<ProcessEntry> where(Predicate<ProcessEntry> test) {
    return running.stream().filter(test).toList();
  }

  /** Each of these in turn, followed by its descendants. */
  Set<ProcessEntry> from(List<ProcessEntry> roots) {
    return from(roots, (_, _) -> true);
  }

  /** The same, but it goes from a parent only to a child that is {@code tied} to it. */
  Set<ProcessEntry> from(List<ProcessEntry> roots, BiPredicate<ProcessEntry, ProcessEntry> tied) {
    Traverser<ProcessEntry> down =
        Traverser.forGraph(
            parent ->
                children.getOrDefault(parent.id().pid(), List.of()).stream()
                    .filter(child -> tied.test(parent, child))
                    .toList());
    return ImmutableSet.copyOf(down.depthFirstPreOrder(roots));
  }
}
