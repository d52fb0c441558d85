package dev.forkline.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.forkline.bench.http.Http;
import dev.forkline.bench.workload.Arrivals;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.OwnWrites;
import dev.forkline.bench.workload.ReadMoment;
import dev.forkline.bench.workload.Workload;
import dev.forkline.bench.workload.WorkloadFiles;
import dev.forkline.bench.workload.World;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RelayTest {
  private static final String WORKFLOW =
      new Arrivals(WorkloadFiles.load("chain"), 1, "w").atOnce(1).findFirst().orElseThrow().id();
  private static final Map<String, Object> ARGS = Map.of("title", "x");

  private final Vertx vertx = Vertx.vertx();
  private final ToolServer server = new ToolServer("127.0.0.1", 0);
  private final Http http = new Http(null);

  @AfterEach
  void stop() {
    http.close();
    vertx.close().await();
    server.close();
  }

  private RemoteTools throughARelay(Workload workload) throws IOException {
    var relay = new Relay(URI.create(server.url()), 0);
    vertx.deployVerticle(relay).await();
    var tools = new RemoteTools(http, server.url(), relay.url(), "s");
    tools.start(new Setup(workload, 1, 0.001, Map.of(), 0, false));
    return tools;
  }

  private Http.Answer file(RemoteTools tools) throws IOException {
    var headers = Map.of("Forkline-Workflow", WORKFLOW, "Idempotency-Key", "k");
    return http.send(HttpMethod.POST, tools.url("ticket"), headers, ARGS);
  }

  @Test
  void twoRelaysGiveTheServersReplyAndShareItsRecordOfWrites() throws IOException {
    var workload = WorkloadFiles.load("chain");
    var one = throughARelay(workload);
    byte[] first = file(one).body();
    assertThat(file(throughARelay(workload)).body()).isEqualTo(first);

    var calls = one.take(WORKFLOW, 0);
    assertThat(calls).extracting(CallRecord::applied).containsExactly(true, false);
    var world = new World(workload, 1);
    var call = new Call(WORKFLOW, "ticket", ARGS);
    var answer = world.answer(call, OwnWrites.NONE, new ReadMoment(0, 0));
    assertThat(first)
        .isEqualTo(world.body(call, answer, calls.getFirst().requestId(), null).bytes());
  }

  @Test
  void aReplyThatTheServerLosesIsLostAtTheRelay() throws IOException {
    var tools = throughARelay(WorkloadFiles.load("chain", Map.of("tools.ticket.loses", "0.999")));
    assertThatIOException().isThrownBy(() -> file(tools));
    assertThat(tools.take(WORKFLOW, 0))
        .extracting(CallRecord::status)
        .containsExactly(CallRecord.LOST);
  }
}
