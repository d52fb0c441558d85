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
import io.vertx.core.http.ServerWebSocket;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tool server's routes, all below {@code /simulations/{name}}.
 *
 * <pre>
 * PUT, DELETE                 start the simulation of a {@link Setup}, or drop it
 * POST /tools/{tool}          a tool call; one more segment may follow, and is ignored
 * GET /tools/{tool}?args=     the same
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
      case "POST tools/", "GET tools/", "POST finds" -> serveDirectly(simulation, request, body);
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

  private void serveDirectly(Simulation simulation, HttpServerRequest request, byte[] body)
      throws IOException {
    var setup = simulation.setup();
    var response = request.response();
    var asked = ToolRequest.of(request, body);
    if (setup.workload().secured()
        && !isCheck(asked)
        && !(request.isSSL()
            && ("Bearer " + setup.token()).equals(request.getHeader("Authorization")))) {
      refuse(response, 401, "this workload's tools need TLS and their token");
    } else {
      serve(simulation, asked, response, reply -> reply.sendTo(response));
    }
  }

  /** Serves the calls that a {@link Relay} passes on. */
  void serveRelay(ServerWebSocket socket) {
    var link = new RelayLink<RelayLink.Answered>(vertx, socket);
    socket.binaryMessageHandler(
        message -> {
          for (var each : Documents.read(message.getBytes(), RelayLink.Asked[].class)) {
            serveRelayed(
                each.request(), reply -> link.send(new RelayLink.Answered(each.id(), reply)));
          }
        });
  }

  private void serveRelayed(ToolRequest request, Consumer<ToolReply> caller) {
    var path = request.path().split("/");
    var simulation = path.length < 4 ? null : simulations.get(path[2]);
    if (simulation == null || simulation.setup().workload().secured()) {
      caller.accept(ToolReply.refusal(404, "no such simulation without TLS"));
      return;
    }
    try {
      serve(simulation, request, null, caller);
    } catch (IOException e) {
      caller.accept(ToolReply.refusal(400, String.valueOf(e.getMessage())));
    }
  }

  private static boolean isCheck(ToolRequest request) {
    return request.path().endsWith("/finds");
  }

  /** Only a call that came {@code direct} can start a job. */
  private void serve(
      Simulation simulation,
      ToolRequest request,
      @Nullable HttpServerResponse direct,
      Consumer<ToolReply> caller)
      throws IOException {
    var workflow = request.workflow();
    if (isCheck(request)) {
      var key = Documents.JSON.readTree(request.body()).path("key").asText();
      caller.accept(
          new ToolReply(200, null, simulation.applied.find(requireNonNullElse(workflow, ""), key)));
      return;
    }
    var setup = simulation.setup();
    var path = request.path().split("/");
    var tool = path.length > 4 ? path[4] : "";
    var args = Documents.JSON.readValue(request.body(), ARGS);
    if (workflow == null || args == null || !setup.workload().tools().containsKey(tool)) {
      throw new IOException("a call needs a known tool, an object, and a Forkline-Workflow header");
    }
    long trip = Micros.of(setup.workload().tool(tool).job() * setup.timeScale());
    if (trip > 0 && direct == null) {
      throw new IOException("a job cannot go through a relay");
    }
    var call = new Call(workflow, tool, args);
    var key = request.idempotencyKey();
    var work =
        simulation.accept(
            new Simulation.Request(call, request.step(), request.speculative(), key), Micros.now());
    int status = work.record().status();
    if (direct != null && trip > 0 && status == 200) {
      atEnd(work, jobs.start(work, () -> simulation.reply(call, work).bytes(), trip, direct));
      return;
    }
    atEnd(
        work,
        () -> {
          if (setup.findsWrites() && key != null && work.record().applied()) {
            simulation.applied.add(
                workflow, key.replace("\"", ""), () -> simulation.reply(call, work).bytes());
          }
          work.finish().run();
          caller.accept(
              status == 200
                  ? new ToolReply(200, simulation.reply(call, work), null)
                  : ToolReply.refusal(status, "try again"));
        });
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

  static void refuse(HttpServerResponse response, int status, String problem) {
    ToolReply.refusal(status, problem).sendTo(response);
  }

  static void send(HttpServerResponse response, int status, Object body) {
    response
        .setStatusCode(status)
        .putHeader("Content-Type", "application/json")
        .end(Buffer.buffer(body instanceof byte[] json ? json : Documents.write(body)));
  }
}
