package dev.forkline.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.forkline.bench.http.Http;
import dev.forkline.bench.workload.Documents;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RemoteToolsTest {
  private static final WorkflowRecord RECORD =
      new WorkflowRecord(
          List.of(new CallRecord("wake", "page", 1, null, false, 1, 1, 2, 200, true, "req-1")),
          new WorkflowRecord.Receipt(1, 1));

  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final Vertx vertx = Vertx.vertx();
  private final Http http = new Http(null);
  private final int port =
      vertx
          .createHttpServer()
          .requestHandler(this::failEveryOther)
          .listen(0, "127.0.0.1")
          .await()
          .actualPort();
  private final RemoteTools tools = new RemoteTools(http, "http://127.0.0.1:" + port, "s");

  @AfterEach
  void stop() {
    http.close();
    vertx.close().await();
  }

  @Test
  void aRecordIsAskedForUntilItArrivesAndOnlyThenForgotten() throws IOException {
    assertThat(tools.take("a", Long.MAX_VALUE)).isEqualTo(RECORD.calls());
    assertThat(requests).containsExactly("records", "records", "receipts", "receipts");
  }

  @Test
  void theDeadlineEndsTheAsking() {
    assertThatIOException().isThrownBy(() -> tools.take("a", 0));
    assertThat(requests).containsExactly("records");
  }

  private void failEveryOther(HttpServerRequest request) {
    requests.add(request.uri().substring("/simulations/s/".length()));
    if (requests.size() % 2 == 1) {
      request.response().reset(2);
    } else {
      request.response().end(Buffer.buffer(Documents.write(Map.of("a", RECORD))));
    }
  }
}
