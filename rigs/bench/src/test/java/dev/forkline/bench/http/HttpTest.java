package dev.forkline.bench.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.forkline.bench.tools.Micros;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class HttpTest {
  @Test
  @Tag("long")
  void onlyAPatientRequestOutlastsAStalledServer() throws Exception {
    var vertx = Vertx.vertx();
    try (var http = new Http(null)) {
      var server =
          vertx
              .createHttpServer()
              .requestHandler(
                  request -> {
                    Micros.sleep(8); // On the event loop, so that pings go unanswered.
                    request.response().end();
                  })
              .listen(0, "127.0.0.1")
              .await();
      String url = "http://127.0.0.1:" + server.actualPort();

      assertThat(http.sendPatiently(HttpMethod.POST, url, null).ok()).isTrue();
      assertThatIOException().isThrownBy(() -> http.send(HttpMethod.POST, url, Map.of(), null));
    } finally {
      vertx.close().await();
    }
  }
}
