package dev.forkline.sim.script;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import dev.forkline.sim.world.Dice;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Puts runs of a script's steps into blocks, which changes their ids and nothing else that the
 * oracle sees. Each {@code repeat} runs only its first round, so later steps' entries are not at
 * their places in the runbook.
 */
public final class Wrapping {
  static final Wrapping NONE = new Wrapping();

  private static final Pattern READ = Pattern.compile("steps\\.s(\\d+)");

  private record Wrapper(int first, int end, boolean repeats) {
    String id() {
      return "b" + first;
    }
  }

  private final Map<Integer, Wrapper> byStep = new TreeMap<>();

  private Wrapping() {}

  static Wrapping draw(List<ScriptStep> steps, Groups groups, Dice dice) {
    var wrapping = new Wrapping();
    for (int first = 0, end; first < steps.size(); first = end) {
      end = groups.end(first);
      end = end < steps.size() && dice.chance(0.5) ? groups.end(end) : end;
      var wrapper = new Wrapper(first, end, dice.chance(0.6));
      List<ScriptStep> run = steps.subList(first, end);
      if (dice.chance(0.8) && run.stream().allMatch(step -> fits(step, wrapper))) {
        run.forEach(step -> wrapping.byStep.put(step.index(), wrapper));
      }
    }
    return wrapping;
  }

  private static boolean fits(ScriptStep step, Wrapper wrapper) {
    return switch (step.action()) {
      case ScriptStep.End _ -> wrapper.repeats();
      case ScriptStep.Listen _ -> !wrapper.repeats();
      case ScriptStep.Use use -> use.sharedKey() == null || !wrapper.repeats();
      case ScriptStep.Wait _, ScriptStep.Approval _ -> true;
    };
  }

  String idOf(int step) {
    Wrapper wrapper = byStep.get(step);
    return (wrapper == null ? "" : wrapper.id() + (wrapper.repeats() ? ".0." : "."))
        + ScriptStep.id(step);
  }

  void applyTo(ObjectNode runbook) {
    JsonNode plain = runbook.get("steps");
    ArrayNode outer = runbook.putArray("steps");
    ArrayNode inner = outer;
    for (JsonNode entry : plain) {
      int step = ScriptStep.indexOf(entry.findValue("id").asText());
      Wrapper wrapper = byStep.get(step);
      if (wrapper != null && wrapper.first() == step) {
        inner = open(wrapper, outer.addObject().put("id", wrapper.id()), runbook);
      }
      (wrapper == null ? outer : inner).add(respelt(entry, wrapper));
    }
    runbook.set("output", respelt(runbook.get("output"), null));
  }

  private ArrayNode open(Wrapper wrapper, ObjectNode block, ObjectNode runbook) {
    if (wrapper.repeats()) {
      return block.put("repeat", 3).put("while", "size(rounds) == 0").putArray("steps");
    }
    ObjectNode args =
        block.put("include", wrapper.id()).putObject("args").put("service", "${{ input.service }}");
    ObjectNode included =
        runbook.withObjectProperty("included").putObject(wrapper.id()).put("name", wrapper.id());
    for (int step = 0; step < wrapper.end(); step++) {
      String id = ScriptStep.id(step);
      if (step < wrapper.first()) {
        args.put(id, "${{ " + pathTo(step, null) + " }}");
      } else {
        included.withObjectProperty("output").put(id, "${{ steps." + id + " }}");
      }
    }
    return included.putArray("steps");
  }

  private JsonNode respelt(JsonNode part, @Nullable Wrapper from) {
    return Json.parse(
            READ.matcher(part.toString())
                .replaceAll(read -> pathTo(Integer.parseInt(read.group(1)), from)))
        .tree();
  }

  private String pathTo(int step, @Nullable Wrapper from) {
    Wrapper home = byStep.get(step);
    String id = ScriptStep.id(step);
    if (from != null && !from.repeats() && !from.equals(home)) {
      return "input." + id;
    }
    if (home == null || home.equals(from)) {
      return "steps." + id;
    }
    return (home.repeats() ? "@[size(@) - 1]." : "@.").replace("@", "steps." + home.id()) + id;
  }
}
