package dev.forkline.cli.trial;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a test asks of a workflow. A null asks nothing.
 *
 * @param writes every attempt at a write, in order
 */
record Expectation(
    Part workflow, @Nullable Json labels, Map<String, Part> steps, @Nullable List<Sent> writes) {
  /**
   * What is asked of the workflow, or of a step.
   *
   * @param args an object names only the arguments that matter
   * @param error a part of the message
   */
  record Part(
      @Nullable String status, @Nullable Json args, @Nullable Json output, @Nullable String error) {
    Stream<String> unmet(String where, Part real) {
      var lines = new ArrayList<String>();
      if (status != null && !status.equals(real.status)) {
        String why = real.error == null ? "" : " (" + real.error + ")";
        lines.add(differs("status", status, real.status + why));
      }
      if (args != null && !argumentsFit(args, requireNonNullElse(real.args, Json.NULL))) {
        lines.add(differs("args", args, real.args));
      }
      if (output != null && !output.sameValue(requireNonNullElse(real.output, Json.NULL))) {
        lines.add(differs("output", output, real.output));
      }
      if (error != null && (real.error == null || !real.error.contains(error))) {
        lines.add(differs("error", "one with \"" + error + "\"", real.error));
      }
      return lines.stream().map(line -> where + line);
    }
  }

  /** A call of a write tool, which is sent at most {@code millis} after the workflow's start. */
  record Sent(String tool, Json args, long millis) {
    static final long WHENEVER = Long.MAX_VALUE;

    @Override
    public String toString() {
      return tool + " " + args;
    }
  }

  static String word(Enum<?> status) {
    return status.name().toLowerCase(Locale.ROOT);
  }

  /** A line for each way in which the workflow differs. */
  List<String> unmet(Reply.Found state, List<Sent> sent) {
    Phase.Ended end = state.progress().phase() instanceof Phase.Ended ended ? ended : null;
    var real =
        new Part(
            word(state.progress().status()),
            null,
            end == null ? null : end.output(),
            state.progress().phase() instanceof Phase.Doubting doubting
                ? doubting.doubt().reason()
                : end == null ? null : end.error());
    var lines = new ArrayList<>(workflow.unmet("", real).toList());
    var own = JsonNodeFactory.instance.objectNode();
    requireNonNullElse(state.submission().labels(), Map.<String, String>of()).forEach(own::put);
    if (labels != null && !labels.sameValue(Json.of(own))) {
      lines.add(differs("labels", labels, own));
    }
    steps.forEach((id, wanted) -> lines.addAll(unmet(id, wanted, state.steps()).toList()));
    if (writes != null && !writesFit(writes, sent)) {
      lines.add(differs("writes", writes, sent));
    } else if (writes != null) {
      for (int i = 0; i < sent.size(); i++) {
        long allowed = writes.get(i).millis;
        if (sent.get(i).millis > allowed) {
          lines.add(
              differs(
                  "write " + (i + 1),
                  "it within " + allowed + " ms",
                  "it after " + sent.get(i).millis + " ms"));
        }
      }
    }
    return lines;
  }

  private static Stream<String> unmet(String id, Part wanted, List<StepRecord> committed) {
    String where = "step \"" + id + "\": ";
    return committed.stream()
        .filter(step -> step.id().equals(id))
        .findAny()
        .map(step -> new Part(word(step.result()), step.args(), step.output(), step.error()))
        .map(real -> wanted.unmet(where, real))
        .orElseGet(() -> Stream.of(where + "it was not committed"));
  }

  private static boolean writesFit(List<Sent> wanted, List<Sent> sent) {
    return wanted.size() == sent.size()
        && IntStream.range(0, sent.size())
            .allMatch(
                i ->
                    wanted.get(i).tool.equals(sent.get(i).tool)
                        && argumentsFit(wanted.get(i).args, sent.get(i).args));
  }

  private static boolean argumentsFit(Json wanted, Json given) {
    JsonNode tree = wanted.tree();
    return tree.isObject() ? MockReply.fit(TestFile.members(tree), given) : wanted.sameValue(given);
  }

  private static String differs(String what, Object wanted, @Nullable Object real) {
    return "%s: expected %s, but got %s".formatted(what, wanted, real);
  }
}
