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

/** One set of runbooks, and its simulated tools. Only a workload's server is shared with others. */
record Lane(Api api, String namespace, Suffix suffix, RemoteTools tools, Auditor auditor) {
  private static final double SETUP_SECONDS = 30;
  private static final String CHECK = "find-write";
  private static final Map<String, Object> SETTLE =
      Map.of(
          "tool",
          CHECK,
          "args",
          Map.of("key", "${{ idempotency_key }}"),
          "applied",
          "size(found) > 0",
          "output",
          "found[0]");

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
    if (setup.findsWrites()) {
      define("/tools/" + CHECK, Map.of("effect", "live-read", "url", tools.urlOfCheck()));
    }
    for (var name : workload.tools().keySet()) {
      var url = (tls == null ? tools.url(name) : tools.url(name, tls)) + workload.pathOf(namespace);
      int slots = setup.slots().getOrDefault(name, 0);
      var document = workload.toolDocument(name, url, slots, plan.timeScale());
      if (tls != null) {
        document.put("tls", Map.of("ca", "TOOLS_CA"));
        document.put("headers", Map.of("Authorization", "Bearer ${{ secrets.TOOLS_TOKEN }}"));
      }
      if (setup.findsWrites() && workload.tool(name).writes()) {
        document.put("settle", SETTLE);
      }
      define("/tools/" + name, document);
    }
    for (var runbook : workload.runbooks()) {
      define("/runbooks/" + runbook.name(), runbook.document(workload, plan.timeScale()));
    }
    if (plan.guessing() != null) {
      put("/guessing", plan.guessing());
    }
  }

  /** Whether the cluster took the submission for a new workflow, and not for a repeat. */
  boolean submit(Arrival arrival, String mode, long deadline) throws IOException {
    return api.ask(HttpMethod.PUT, path(arrival), body(arrival, mode), deadline).status() == 201;
  }

  /** Submits it and awaits it, mostly in one request. */
  WorkflowState run(Arrival arrival, String mode, boolean digests, long deadline)
      throws IOException {
    String path = path(arrival) + (digests ? "?digests=true" : "");
    var answer = api.putAndWait(path, body(arrival, mode), secondsToWait(deadline), deadline);
    var state = Documents.JSON.readValue(answer.body(), WorkflowState.class);
    return state.open() ? await(arrival, digests, deadline) : state;
  }

  private static long secondsToWait(long deadline) {
    return Math.clamp((deadline - Micros.now()) / 1_000_000, 1, 60);
  }

  /** Tells the cluster that this submission may come. */
  void announce(Arrival arrival, String mode, long deadline) throws IOException {
    api.ask(HttpMethod.PUT, path(arrival) + "/preparation", body(arrival, mode), deadline);
  }

  private Map<String, Object> body(Arrival arrival, String mode) {
    var body =
        new HashMap<>(
            Map.of(
                "runbook",
                suffix.after(arrival.runbook().name()),
                "input",
                arrival.input(),
                "mode",
                mode));
    if (arrival.high()) {
      body.put("priority", "high");
    }
    return body;
  }

  /** The state once the workflow has ended or is in doubt, or at the deadline. */
  WorkflowState await(Arrival arrival, long deadline) throws IOException {
    return await(arrival, false, deadline);
  }

  WorkflowState await(Arrival arrival, boolean digests, long deadline) throws IOException {
    while (true) {
      long seconds = secondsToWait(deadline);
      var state =
          get(path(arrival) + "?wait=" + seconds + (digests ? "s&digests=true" : "s"), deadline);
      if (!state.open() || Micros.now() > deadline) {
        return state;
      }
      // A long poll on a waiting workflow comes back at once.
      Micros.sleep(state.status().equals("waiting") ? 0.05 : 0);
    }
  }

  /** The state as soon as it has more than so many steps, or else after a while. */
  WorkflowState glimpse(Arrival arrival, long steps, long deadline) throws IOException {
    return get(path(arrival) + "?wait=30s&after=" + steps, deadline);
  }

  WorkflowState read(Arrival arrival, long deadline) throws IOException {
    return get(path(arrival), deadline);
  }

  private WorkflowState get(String path, long deadline) throws IOException {
    var answer = api.ask(HttpMethod.GET, path, null, deadline);
    return Documents.JSON.readValue(answer.body(), WorkflowState.class);
  }

  private void define(String path, Object definition) throws IOException {
    put(suffix.after(path), suffix.in(definition));
  }

  private String path(Arrival arrival) {
    return namespace + "/workflows/" + arrival.id();
  }

  private void put(String path, Object body) throws IOException {
    api.ask(HttpMethod.PUT, namespace + path, body, Micros.now() + Micros.of(SETUP_SECONDS));
  }
}
