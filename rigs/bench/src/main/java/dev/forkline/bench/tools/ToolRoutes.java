package dev.forkline.bench.tools;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.Documents;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The tool server's routes, all below {@code /simulations/{name}}.
 *
 * <pre>
 * PUT, DELETE                 start the simulation of a {@link Setup}, or drop it
 * POST /tools/{tool}          a tool call; one more segment may follow, and is ignored
 * POST /finds                 a check: the reply of the write that has this key, in a list
 * POST /records               the records of some workflows
 * POST /receipts              forget the calls that their receipts are for
 * GET /leftovers/{prefix}     the calls not forgotten, of every workflow whose id has this prefix
 * </pre>
 */
final class ToolRoutes {
  private static final TypeReference<Map<String, Object>> ARGS = new TypeReference<>() {};

  private static final TypeReference<Map<String, WorkflowRecord.Receipt>> RECEIPTS =
      new TypeReference<>() {};

  private final Map<String, Simulation> simulations = new ConcurrentHashMap<>();
  private final Vertx vertx;
  private final JobRoutes jobs;

  ToolRoutes(Vertx vertx) {
    this.vertx = vertx;
    jobs = new JobRoutes(vertx);
  }

  void handle(HttpServerRequest request) {
    request
        .body()
        .onSuccess(
            body -> {
              try {
                route(request, body.getBytes());
              } catch (IOException e) {
                refuse(request.response(), 400, String.valueOf(e.getMessage()));
              }
            });
  }

  private void route(HttpServerRequest request, byte[] body) throws IOException {
    if (jobs.serves(request)) {
      return;
    }
    var path = requireNonNullElse(request.path(), "").split("/");
    var response = request.response();
    if (path.length < 3 || !path[1].equals("simulations")) {
      refuse(response, 404, "no such route");
      return;
    }
    var route =
        request.method() + (path.length == 3 ? "" : " " + path[3] + (path.length > 4 ? "/" : ""));
    if (route.equals("PUT")) {
      start(path[2], Documents.JSON.readValue(body, Setup.class), response);
      return;
    }
    var simulation = simulations.get(path[2]);
    if (simulation == null) {
      refuse(response, 404, "no such simulation");
      return;
    }
    switch (route) {
      case "POST tools/" -> call(simulation, path[4], request, body);
      case "POST finds" -> {
        var key = Documents.JSON.readTree(body).path("key").asText();
        send(
            response,
            200,
            simulation.applied.find(
                requireNonNullElse(request.getHeader("Forkline-Workflow"), ""), key));
      }
      case "POST records" -> {
        var records = new HashMap<String, WorkflowRecord>();
        for (var workflow : Documents.JSON.readValue(body, String[].class)) {
          records.put(workflow, simulation.recordOf(workflow));
        }
        send(response, 200, records);
      }
      case "POST receipts" -> {
        Documents.JSON.readValue(body, RECEIPTS).forEach(simulation::forget);
        send(response, 200, true);
      }
      case "GET leftovers/" -> send(response, 200, simulation.leftovers(path[4]));
      case "DELETE" -> send(response, 200, simulations.remove(path[2], simulation));
      default -> refuse(response, 404, "no such route");
    }
  }

  // Load generators that share a namespace each send the same setup.
  private void start(String name, Setup setup, HttpServerResponse response) {
    if (simulations.computeIfAbsent(name, _ -> new Simulation(setup)).setup().equals(setup)) {
      send(response, 200, true);
    } else {
      refuse(response, 409, "a simulation of this name is running with other settings");
    }
  }

  private void call(Simulation simulation, String tool, HttpServerRequest request, byte[] body)
      throws IOException {
    var response = request.response();
    var workflow = request.getHeader("Forkline-Workflow");
    var args = Documents.JSON.readValue(body, ARGS);
    if (workflow == null
        || args == null
        || !simulation.setup().workload().tools().containsKey(tool)) {
      refuse(response, 400, "a call needs a known tool, an object, and a Forkline-Workflow header");
      return;
    }
    var setup = simulation.setup();
    if (setup.workload().secured()
        && !(request.isSSL()
            && ("Bearer " + setup.token()).equals(request.getHeader("Authorization")))) {
      refuse(response, 401, "this workload's tools need TLS and their token");
      return;
    }
    var call = new Call(workflow, tool, args);
    var work =
        simulation.accept(
            new Simulation.Request(
                call,
                requireNonNullElse(request.getHeader("Forkline-Step"), ""),
                "true".equals(request.getHeader("Forkline-Speculative")),
                request.getHeader("Idempotency-Key")),
            Micros.now());
    long trip = Micros.of(setup.workload().tool(tool).job() * setup.timeScale());
    if (trip > 0 && work.record().status() == 200) {
      atEnd(work, jobs.start(work, () -> simulation.reply(call, work), trip, response));
    } else {
      var key = request.getHeader("Idempotency-Key");
      atEnd(
          work,
          () -> {
            if (setup.findsWrites() && key != null && work.record().applied()) {
              simulation.applied.add(
                  workflow, key.replace("\"", ""), () -> simulation.reply(call, work));
            }
            answer(simulation, call, work, response);
          });
    }
  }

  /** On a shared processor, a call's end moves away as other calls arrive. */
  private void atEnd(Simulation.Work work, Runnable then) {
    long now = Micros.now();
    long left = work.end().applyAsLong(now) - now;
    if (left <= 0) {
      then.run();
    } else {
      vertx.timer(left, MICROSECONDS).onSuccess(_ -> atEnd(work, then));
    }
  }

  private static void answer(
      Simulation simulation, Call call, Simulation.Work work, HttpServerResponse response) {
    work.finish().run();
    if (response.closed()) {
      return;
    }
    switch (work.record().status()) {
      case CallRecord.LOST -> response.reset(2); // HTTP/1.1 has no reset: this closes the socket.
      case CallRecord.DROPPED -> {}
      case 200 -> send(response, 200, simulation.reply(call, work));
      default -> refuse(response, work.record().status(), "try again");
    }
  }

  static void refuse(HttpServerResponse response, int status, String problem) {
    send(response, status, Map.of("error", problem));
  }

  static void send(HttpServerResponse response, int status, Object body) {
    response
        .setStatusCode(status)
        .putHeader("Content-Type", "application/json")
        .end(Buffer.buffer(body instanceof byte[] json ? json : Documents.write(body)));
  }
}
