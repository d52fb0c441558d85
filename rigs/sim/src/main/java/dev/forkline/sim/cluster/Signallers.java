package dev.forkline.sim.cluster;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.sim.script.ScriptStep;

/** The systems that call back: early, late, twice, and against each other. */
record Signallers(Cluster cluster) {
  /** All under the first run's id, as a system that was given that would. */
  void follow(Request.Submit submit) {
    var dice = cluster.world.dice();
    cluster.setting.scripts().stream()
        .filter(script -> script.name().equals(submit.runbook()))
        .flatMap(
            script ->
                script.steps().stream()
                    .filter(step -> step.action() instanceof ScriptStep.Listen)
                    .map(step -> script.idOf(step.index())))
        .forEach(
            step -> {
              for (int left = dice.between(0, 4); left > 0; left--) {
                cluster.world.after(dice.millis(1, 15_000), () -> send(submit.key(), step));
              }
            });
  }

  void send(WorkflowKey key, String step) {
    String by = cluster.world.dice().oneOf("a", "a", "c");
    Json body =
        Json.of(
            JsonNodeFactory.instance
                .objectNode()
                .put("by", by)
                .put("log", by.equals("c") ? "" : "x".repeat(300)));
    new FrontDesk(cluster).ask(new Request.Signal(key, step, body, body.digest(), null), _ -> {});
  }
}
