package dev.forkline.bench.workload;

import static dev.forkline.bench.workload.Workload.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Keeps the reads that decide a remediation from being shared, as a runbook's author would: they
 * call a second tool, which is like the first and has no {@code share_for}.
 */
final class DecidingReads {
  private static final String SUFFIX = "-own";
  private static final Pattern USE = Pattern.compile("steps\\.(\\w+)");

  private DecidingReads() {}

  static boolean usesOwnTool(String tool) {
    return tool.endsWith(SUFFIX);
  }

  /** Does so for the write tool that the workload's {@code remediation} names, if any. */
  static void separate(ObjectNode workload) {
    var remediation = workload.remove("remediation");
    if (remediation == null) {
      return;
    }
    var tools = workload.path("tools");
    require(
        tools.path(remediation.asText()).path("effect").asText().equals("write"),
        "remediation must name a write tool");
    for (var runbook : workload.path("runbooks")) {
      var used = new HashSet<String>();
      for (var step : runbook.path("steps").valueStream().toList().reversed()) {
        var tool = step.path("tool").asText();
        if (tool.equals(remediation.asText()) || used.contains(step.path("id").asText())) {
          USE.matcher(step.toString()).results().forEach(use -> used.add(use.group(1)));
          if (tools.path(tool).path("effect").asText().equals("read")) {
            ((ObjectNode) step).put("tool", tool + SUFFIX);
            copy(workload, tool);
          }
        }
      }
    }
  }

  private static void copy(JsonNode workload, String tool) {
    if (workload.path("tools").has(tool + SUFFIX)) {
      return;
    }
    for (var byTool : List.of(workload.path("tools"), workload.path("answers"))) {
      if (byTool.has(tool)) {
        ((ObjectNode) byTool).set(tool + SUFFIX, byTool.get(tool));
      }
    }
    for (var affects : workload.path("tools").findValues("affects")) {
      if (affects.valueStream().anyMatch(name -> name.asText().equals(tool))) {
        ((ArrayNode) affects).add(tool + SUFFIX);
      }
    }
  }
}
