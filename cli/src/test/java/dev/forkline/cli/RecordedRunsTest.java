package dev.forkline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A recording replays the run that happened. Each pod's name says how the tool answers for it. */
@Tag("long")
@Timeout(300)
class RecordedRunsTest {
  private static final Pattern REPLY = Pattern.compile("- \\{.*\"pod\": \"(\\w+)\"}, \"(\\w+)\"");
  private static final AtomicInteger lateCalls = new AtomicInteger();

  @TempDir static Path cluster;
  private static HttpServer tool;

  @TempDir Path files;

  @BeforeAll
  static void up() throws IOException {
    tool = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    tool.createContext("/", RecordedRunsTest::answer);
    tool.start();
    forkline(
            "up",
            "--coordinators=1",
            "--workers=1",
            "--shards=1",
            "--timeout=120s",
            "--port",
            FreePorts.inARow(3))
        .exits(0);
  }

  @AfterAll
  static void down() {
    tool.stop(0);
    forkline("down");
  }

  @Test
  void aListFailsAtTheItemThatWasRefused() throws IOException {
    run("plain", "for_each: [a, b, refused, d]");

    assertThat(recorded("plain")).containsExactly("a output", "b output", "refused fails");
  }

  @Test
  void eachItemOfAFailedBatchHasItsOwnFate() throws IOException {
    run(
        "batch",
        "for_each: [a, refused1, empty, lost, refused2, f], at_once: 5, on_doubt: continue");

    assertThat(recorded("batch"))
        .containsExactly(
            "a output", "refused1 fails", "empty output", "lost silent", "refused2 fails");
  }

  @Test
  void aFailedListKeepsTheDoubtThatItWentPast() throws IOException {
    run("mixed", "for_each: [empty, lost, refused], on_doubt: continue");

    assertThat(recorded("mixed")).containsExactly("empty output", "lost silent", "refused fails");
  }

  @Test
  void aListInDoubtKeepsTheItemsBeforeTheDoubt() throws IOException {
    run("open", "for_each: [a, large, lost, c]");

    assertThat(recorded("open")).containsExactly("a output", "large output");
  }

  @Test
  void aListThatCarriedOnIsSilentOnlyWhereItWas() throws IOException {
    run("carried", "for_each: [a, lost, c], on_doubt: continue");

    assertThat(recorded("carried")).containsExactly("a output", "lost silent", "c output");
  }

  @Test
  void aDoubtThatCannotBeToldFromAnEmptyReplyIsNotGuessedAt() throws IOException {
    run("unclear", "for_each: [empty, lost], on_doubt: continue");

    assertThat(forkline("test", "--record", "unclear", files.resolve("r.test.yaml")).err())
        .contains("cannot be recorded");
  }

  @Test
  void aResumeIsReplayedWithItsFirstRunsIdAndTime() throws IOException {
    run("again", "for_each: [late, '${{ workflow.id }}', '${{ string(workflow.started_at) }}']");
    for (String id : List.of("again", "again:r1")) {
      forkline("resume", id);
    }

    assertThat(recorded("again:r2")).contains("late output", "again output");
  }

  @Test
  void aReplyThatYamlCannotHoldAsItIsIsEscaped() throws IOException {
    run("strange", "for_each: [odd]");

    assertThat(recorded("strange")).containsExactly("odd output");
  }

  private void run(String id, String loop) throws IOException {
    Files.writeString(
        files.resolve("all.yaml"),
        """
        {kind: tool, name: remove, effect: write, url: "http://127.0.0.1:%d"}
        ---
        {kind: runbook, name: r, steps: [{id: all, tool: remove, args: {pod: "${{ item }}"}, %s}]}
        """
            .formatted(tool.getAddress().getPort(), loop));
    forkline("apply", files).exits(0);
    forkline("run", "r", "--id", id);
  }

  /** Each pod that the recording has a reply for, with the kind of that reply. */
  private List<String> recorded(String id) throws IOException {
    Path file = files.resolve("r.test.yaml");
    forkline("test", "--record", id, file).exits(0);
    return REPLY
        .matcher(Files.readString(file))
        .results()
        .map(it -> it.group(1) + " " + it.group(2))
        .toList();
  }

  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String args = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String pod = Json.parse(args).tree().path("pod").asText();
      boolean refused =
          pod.startsWith("refused") || (pod.equals("late") && lateCalls.incrementAndGet() < 3);
      String body =
          switch (pod) {
            case "large" -> '"' + "x".repeat(300_000) + '"';
            case "empty" -> "null";
            case "odd" -> "{\"" + "k".repeat(1_100) + "\": \"\\ufffe \\uffff \\ud800\"}";
            default -> "1";
          };
      exchange.sendResponseHeaders(refused ? 403 : pod.equals("lost") ? 500 : 200, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  private static Shell.Result forkline(Object... words) {
    return Shell.forkline(Stream.concat(Stream.of(words), Stream.of("--dir", cluster)).toArray());
  }
}
