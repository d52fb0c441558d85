package dev.forkline.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Request;
import java.util.List;

/** A command that acts on one level: the cluster, a namespace, a runbook or a tool. */
abstract class ControlCommand extends NamespaceCommand {
  static final String LEVELS = "cluster, namespace, runbook NAME or tool NAME.";

  /** The route of a control at the level that {@code words} name, such as "tool page". */
  final Request control(String control, List<String> words) {
    String level = words.isEmpty() ? "" : words.getFirst();
    if (level.equals("cluster") && words.size() == 1) {
      return Request.to("cluster", control);
    }
    if (level.equals("namespace")) {
      return Request.to("namespaces", words.size() == 2 ? words.getLast() : namespace, control);
    }
    if (level.matches("runbook|tool") && words.size() == 2) {
      return route(level + "s", words.getLast(), control);
    }
    throw terminal.misuse("Name a level: " + LEVELS);
  }

  /** Of every namespace, unless one is named or the token may see only its own. */
  final JsonNode listControls(Cluster cluster) throws InterruptedException {
    if (!namesNamespace()) {
      try {
        return cluster.send(Request.to("cluster", "controls"));
      } catch (ForklineException.Refused refused) {
        if (refused.status() != 403) {
          throw refused;
        }
        terminal.note("Listing only what bears on namespace " + namespace + ".");
      }
    }
    return cluster.send(route("controls"));
  }

  final int showHolds(JsonNode controls) {
    return controls.path("holds").isEmpty()
        ? show(controls, () -> terminal.line("No writes are held."))
        : showList(controls, "holds", "level", "namespace", "name", "by", "at", "reason");
  }
}
