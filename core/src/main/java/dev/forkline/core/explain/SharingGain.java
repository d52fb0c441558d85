package dev.forkline.core.explain;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What shared reads give a runbook in an alert storm, if no step is skipped.
 *
 * @param workflows so many start together, with the same input
 * @param unshared their reads' calls with no sharing
 * @param now with the tools and arguments as they are
 * @param possible if the advice is followed
 */
public record SharingGain(int workflows, int unshared, int now, int possible, List<String> advice) {
  private static final int STORM = 30;
  private static final Pattern ID = Pattern.compile("workflow\\s*\\.\\s*id\\b");
  private static final Pattern START = Pattern.compile("workflow\\s*\\.\\s*started_at\\b");
  private static final Pattern FLOOR = Pattern.compile("\\.\\s*floor\\s*\\(");

  private record Finding(boolean shared, boolean shareable, Optional<String> advice) {}

  static SharingGain of(Graph graph) {
    List<Finding> findings =
        graph.steps().stream()
            .filter(step -> step.tool() != null && graph.tool(step).effect() != ToolEffect.WRITE)
            .map(read -> examine(graph, read))
            .toList();
    return new SharingGain(
        STORM,
        STORM * findings.size(),
        findings.stream().mapToInt(it -> it.shared() ? 1 : STORM).sum(),
        findings.stream().mapToInt(it -> it.shareable() ? 1 : STORM).sum(),
        findings.stream().flatMap(it -> it.advice().stream()).toList());
  }

  private static Finding examine(Graph graph, Step read) {
    boolean optedIn = graph.tool(read).isShared();
    List<String> expressions = expressions(graph.source(read).path("args"));
    boolean exactTime =
        expressions.stream().anyMatch(it -> START.matcher(it).find() && !FLOOR.matcher(it).find());
    Optional<String> obstacle = obstacle(graph, read, expressions);
    boolean shared = optedIn && !exactTime && obstacle.isEmpty();
    Optional<Step> remedy = remedyDecidedBy(graph, read);
    if (remedy.isPresent() && !graph.tool(read).sharesOnlyFresh()) {
      String warning =
          "%s decides %s, which can change its answer. A shared reply may be older than another workflow's %s, so read it from a tool without share_for."
              .formatted(read.id(), remedy.get().id(), remedy.get().tool());
      return new Finding(shared, false, Optional.of(warning).filter(_ -> optedIn));
    }
    if (obstacle.isPresent()) {
      return new Finding(false, false, obstacle.filter(_ -> optedIn));
    }
    var needs = new ArrayList<String>();
    if (!optedIn) {
      needs.add(read.tool() + " had share_for");
    }
    if (exactTime) {
      needs.add("its time were rounded, as by workflow.started_at.floor(duration('10s'))");
    }
    String advice = "%s could be shared if %s.".formatted(read.id(), String.join(" and ", needs));
    advice +=
        writesDecidedBy(graph, read)
            .findFirst()
            .map(write -> " Do not, if %s is a remediation.".formatted(write.id()))
            .orElse("");
    return new Finding(shared, true, Optional.of(advice).filter(_ -> !shared));
  }

  private static Optional<String> obstacle(Graph graph, Step read, List<String> expressions) {
    if (expressions.stream().anyMatch(it -> ID.matcher(it).find())) {
      return Optional.of(read.id() + " shares nothing, since its arguments hold workflow.id.");
    }
    if (graph.runbook().lock() != null) {
      return Optional.of(
          read.id()
              + " can use only calls that were sent after its lock was won, so it shares few.");
    }
    if (!graph.mayStartEarly(read) || read.poll() != null) {
      return Optional.of(
          read.id() + " can use only calls that were sent in its turn, so it shares few.");
    }
    return graph
        .barrier(read)
        .map(
            barrier ->
                "%s can use only calls that were sent after its own %s, so it shares few."
                    .formatted(read.id(), barrier.id()));
  }

  /** A write that rests on the read, and that can change what the read's tool answers. */
  private static Optional<Step> remedyDecidedBy(Graph graph, Step read) {
    return writesDecidedBy(graph, read)
        .filter(write -> graph.tool(write).affects(graph.tool(read).name()))
        .findFirst();
  }

  private static Stream<Step> writesDecidedBy(Graph graph, Step read) {
    return graph.steps().stream()
        .filter(step -> graph.kind(step).equals("write"))
        .filter(write -> graph.sources(write).contains(read) || isGuardedBy(graph, write, read));
  }

  private static boolean isGuardedBy(Graph graph, Step write, Step read) {
    return graph.guards(write).stream()
        .anyMatch(guard -> guard.equals(read) || graph.sources(guard).contains(read));
  }

  private static List<String> expressions(JsonNode args) {
    return args.isTextual()
        ? Pattern.compile("${{", Pattern.LITERAL).splitAsStream(args.textValue()).skip(1).toList()
        : args.valueStream().flatMap(part -> expressions(part).stream()).toList();
  }

  public List<String> lines() {
    if (possible == unshared && advice.isEmpty()) {
      return List.of();
    }
    var lines = new ArrayList<>(List.of(""));
    lines.add(
        "%d alerts at once with one input would make %d reads. Sharing leaves %d%s."
            .formatted(
                workflows, unshared, now, possible < now ? ", and could leave " + possible : ""));
    advice.forEach(each -> lines.add("  - " + each));
    return lines;
  }
}
