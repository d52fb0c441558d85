package dev.forkline.bench.neighbour;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.http.Http;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EndingTest {
  private static final int BYTES = 300_000;

  @Test
  void onlyTheToolsOwnReplyToThisCallMatchesTheSerialRun() throws IOException {
    String reply;
    try (var tools = new EchoTools();
        var http = new Http(null)) {
      var answer =
          http.sendPatiently(HttpMethod.POST, tools.url(200, BYTES, 1), Map.of("tag", "a"));
      reply = new String(answer.body(), UTF_8);
    }
    var serial = Ending.completed(List.of(Ending.Step.completed(Series.of(BYTES).reply("a"))));

    assertThat(reply.length()).isBetween(BYTES - 500, BYTES);
    assertThat(ending("completed", reply).matches(serial)).isTrue();
    assertThat(ending("failed", reply).matches(serial)).isFalse();
    assertThat(ending("completed", "null").matches(serial)).isFalse();
    assertThat(ending("completed", reply.replace("\"a\"", "\"b\"")).matches(serial)).isFalse();
    assertThat(ending("completed", reply.replace("cart-700", "cart-007")).matches(serial))
        .isFalse();
  }

  @Test
  void theOrderOfItemsCountsAndThatOfFieldsDoesNot() {
    var rows = List.of(Fingerprint.of(1), Fingerprint.of("1"));

    assertThat(Fingerprint.ofList(rows)).isEqualTo(Fingerprint.of(List.of(1, "1")));
    assertThat(Fingerprint.ofList(rows.reversed())).isNotEqualTo(Fingerprint.ofList(rows));
    assertThat(ending("completed", "{\"a\": 1, \"b\": 2}"))
        .isEqualTo(ending("completed", "{\"b\": 2, \"a\": 1}"));
  }

  private static Ending ending(String status, String output) {
    return Ending.read(
        "{\"status\": \"%s\", \"steps\": [{\"status\": \"completed\", \"output\": %s}]}"
            .formatted(status, output)
            .getBytes(UTF_8));
  }
}
