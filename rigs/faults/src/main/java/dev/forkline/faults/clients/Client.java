package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.workload.Flood;
import dev.forkline.faults.workload.Pledge;
import dev.forkline.faults.workload.Runbook;
import dev.forkline.faults.workload.Tool;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/** Makes requests about workflows, each at a random node, and records them. */
public final class Client {
  /**
   * Each holds a socket. Past this, requests queue here, so that the run never runs out of files.
   */
  private static final int MAX_OPEN_REQUESTS = 3000;

  private final Semaphore sockets = new Semaphore(MAX_OPEN_REQUESTS, true);
  private final Api api;
  private final String namespace;
  private final Recorder recorder;
  private volatile boolean stopped;
  private final Set<Runbook> offered = ConcurrentHashMap.newKeySet();

  public Client(Api api, String namespace, Recorder recorder) {
    this.api = api;
    this.namespace = "/v1/namespaces/" + namespace;
    this.recorder = recorder;
  }

  /** Makes the run's namespace, with its tools and runbooks. */
  public void define(String toolServer) {
    api.insist("PUT", namespace, Json.object());
    for (Tool tool : Tool.values()) {
      api.insist("PUT", namespace + "/tools/" + tool.id(), tool.document(toolServer));
    }
    api.insist("PUT", namespace + "/tools/" + Flood.NAME, Flood.tool(toolServer));
    api.insist("PUT", namespace + "/runbooks/" + Flood.NAME, Flood.runbook());
    api.insist("PUT", namespace + "/tools/" + Pledge.NAME, Pledge.tool(toolServer));
    api.insist("PUT", namespace + "/runbooks/" + Pledge.NAME, Pledge.runbook());
    for (Runbook runbook : Runbook.ALL) {
      api.insist("PUT", namespace + "/runbooks/" + runbook.name(), runbook.document(0));
    }
  }

  /** Defines a runbook that needs the upgrade, unless the cluster has it or cannot take it yet. */
  boolean offers(Runbook runbook) {
    String path = namespace + "/runbooks/" + runbook.name();
    if (!offered.contains(runbook)
        && api.send(api.anyNode(), "PUT", path, runbook.document(0)).status() / 100 == 2) {
      offered.add(runbook);
    }
    return offered.contains(runbook);
  }

  /** Ends all retrying. */
  public void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  Exchange read(String id, Ask ask) {
    return ask(id, ask, Json.object());
  }

  Exchange ask(String id, Ask ask, ObjectNode request) {
    String node = api.anyNode();
    sockets.acquireUninterruptibly();
    long asked = Clock.now();
    Api.Answer answer;
    try {
      answer = send(node, id, ask, request);
    } finally {
      sockets.release();
    }
    var exchange =
        new Exchange(
            id,
            ask,
            node,
            request,
            asked,
            Clock.now(),
            answer.status(),
            answer.retryAfter(),
            answer.json());
    recorder.add(exchange);
    return exchange;
  }

  /** Asks again until the answer is definite. */
  Exchange insist(String id, Ask ask, ObjectNode request) {
    Exchange exchange = ask(id, ask, request);
    for (int tries = 1; !exchange.definite() && !stopped; tries++) {
      backOff(tries);
      exchange = ask(id, ask, request);
    }
    return exchange;
  }

  /** Follows a workflow's events to the end, across nodes. */
  void watch(String id) {
    int last = 0;
    for (int tries = 1; !stopped; tries++) {
      String node = api.anyNode();
      sockets.acquireUninterruptibly();
      var events = new EventReader(id, node, last, recorder);
      try {
        api.stream(node, pathOf(id) + "/events", last, events);
      } finally {
        sockets.release();
      }
      if (events.sawEnd()) {
        return;
      }
      last = events.lastId();
      backOff(tries);
    }
  }

  static void backOff(int tries) {
    Clock.sleep(ThreadLocalRandom.current().nextLong(Math.min(100L * tries * tries, 3000)));
  }

  private Api.Answer send(String node, String id, Ask ask, ObjectNode request) {
    String path = pathOf(id);
    return switch (ask) {
      case SUBMIT, REPEAT, CONFLICT -> api.send(node, "PUT", path, request);
      case PREPARE -> api.send(node, "PUT", path + "/preparation", request);
      case GET, PEEK, AUDIT, RESTORED -> api.get(node, path + query(request));
      case TIMELINE -> api.get(node, path + "/timeline");
      case CANCEL, APPROVE, REFUSE ->
          api.send(node, "POST", path + "/" + ask.name().toLowerCase(Locale.ROOT), request);
      case RESOLVE, MISRESOLVE ->
          api.send(node, "POST", path + "/resolve", request.deepCopy().without("sender"));
      case RESUME -> api.send(node, "POST", pathOf(WorkflowIds.original(id)) + "/resume", request);
      case STEP_EVENT, END_EVENT ->
          throw new IllegalArgumentException("Events are watched, not asked for.");
    };
  }

  private static String query(JsonNode request) {
    String after = request.has("after") ? "&after=" + request.get("after") : "";
    return request.has("wait_ms") ? "?wait=" + request.get("wait_ms") + "ms" + after : "";
  }

  private String pathOf(String id) {
    return namespace + "/workflows/" + id;
  }
}
