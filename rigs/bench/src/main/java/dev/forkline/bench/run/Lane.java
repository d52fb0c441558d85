package dev.forkline.bench.run;

import dev.forkline.bench.audit.Auditor;
import dev.forkline.bench.cluster.Api;
import dev.forkline.bench.cluster.Cluster;
import dev.forkline.bench.cluster.WorkflowState;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.tools.RemoteTools;
import dev.forkline.bench.tools.Setup;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Documents;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** One namespace, and its simulated tools. Only a workload's server is shared with others. */
record Lane(Api api, String namespace, RemoteTools tools, Auditor auditor) {
  private static final double SETUP_SECONDS = 30;

  /** Starts the tools, and tells the cluster about them and the runbooks. */
  void prepare(Plan plan, Setup setup, Cluster cluster) throws IOException {
    tools.start(setup);
    if (!namespace.equals("default")) {
      put("", Map.of());
    }
    var workload = plan.workload();
    var tls = workload.secured() ? tools.openTls() : null;
    if (tls != null) {
      cluster.putSecret(namespace, "TOOLS_CA", tls.certificate());
      cluster.putSecret(namespace, "TOOLS_TOKEN", setup.token());
    }
    for (var name : workload.tools().keySet()) {
      var url = (tls == null ? tools.url(name) : tools.url(name, tls)) + workload.pathOf(namespace);
      int slots = setup.slots().getOrDefault(name, 0);
      var document = workload.toolDocument(name, url, slots, plan.timeScale());
      if (tls != null) {
        document.put("tls", Map.of("ca", "TOOLS_CA"));
        document.put("headers", Map.of("Authorization", "Bearer ${{ secrets.TOOLS_TOKEN }}"));
      }
      put("/tools/" + name, document);
    }
    for (var runbook : workload.runbooks()) {
      put("/runbooks/" + runbook.name(), runbook.document(workload, plan.timeScale()));
    }
    if (plan.guessing() != null) {
      put("/guessing", plan.guessing());
    }
  }

  /** Whether the cluster took the submission for a new workflow, and not for a repeat. */
  boolean submit(Arrival arrival, String mode, long deadline) throws IOException {
    return api.ask(HttpMethod.PUT, path(arrival), body(arrival, mode), deadline).status() == 201;
  }

  /** Tells the cluster that this submission may come. */
  void announce(Arrival arrival, String mode, long deadline) throws IOException {
    api.ask(HttpMethod.PUT, path(arrival) + "/preparation", body(arrival, mode), deadline);
  }

  private static Map<String, Object> body(Arrival arrival, String mode) {
    var body =
        new HashMap<>(
            Map.of("runbook", arrival.runbook().name(), "input", arrival.input(), "mode", mode));
    if (arrival.high()) {
      body.put("priority", "high");
    }
    return body;
  }

  /** The state once the workflow has ended or is in doubt, or at the deadline. */
  WorkflowState await(Arrival arrival, long deadline) throws IOException {
    while (true) {
      long seconds = Math.clamp((deadline - Micros.now()) / 1_000_000, 1, 60);
      var answer =
          api.ask(HttpMethod.GET, path(arrival) + "?wait=" + seconds + "s", null, deadline);
      var state = Documents.JSON.readValue(answer.body(), WorkflowState.class);
      if (!state.open() || Micros.now() > deadline) {
        return state;
      }
      // A long poll on a waiting workflow comes back at once.
      Micros.sleep(state.status().equals("waiting") ? 0.05 : 0);
    }
  }

  private String path(Arrival arrival) {
    return namespace + "/workflows/" + arrival.id();
  }

  private void put(String path, Object body) throws IOException {
    api.ask(HttpMethod.PUT, namespace + path, body, Micros.now() + Micros.of(SETUP_SECONDS));
  }
}
