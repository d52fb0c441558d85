package dev.forkline.bench.workload;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.stream.Stream;

/** Takes the syntax that a workload's {@code without} names out of its runbooks. */
final class OptIns {
  private OptIns() {}

  static void strip(ObjectNode workload) {
    for (var name : workload.path("without")) {
      for (var runbook : workload.path("runbooks")) {
        if (runbook.path("steps") instanceof ArrayNode steps) {
          strip(name.asText(), steps);
        }
      }
    }
    workload.remove("without");
  }

  private static void strip(String name, ArrayNode steps) {
    switch (name) {
      case "hint", "at_once" ->
          steps.findParents(name).forEach(it -> ((ObjectNode) it).remove(name));
      case "together" -> {
        var single =
            steps
                .valueStream()
                .flatMap(step -> step.has(name) ? step.get(name).valueStream() : Stream.of(step))
                .toList();
        steps.removeAll().addAll(single);
      }
      default ->
          throw new IllegalArgumentException(
              "without takes together, at_once and hint, not " + name);
    }
  }
}
