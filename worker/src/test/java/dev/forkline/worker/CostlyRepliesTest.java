package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker with a small heap outlives replies that would take many times their size there. */
@Tag("long")
@Timeout(300)
class CostlyRepliesTest {
  private static final String CHUNKED = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n";

  @TempDir Path directory;
  @AutoClose private final StandInLeader leader = new StandInLeader("c0");
  @AutoClose private final ScriptedTool server = new ScriptedTool();

  CostlyRepliesTest() throws IOException {}

  @Test
  void chunksOfOneByte() throws Exception {
    byte[] reply =
        (CHUNKED + "\r\n" + "1\r\nx\r\n".repeat(5_000_000) + "0\r\n\r\n").getBytes(UTF_8);
    server.script = request -> request.socket().getOutputStream().write(reply);

    assertThat(read(2, "output: size(body)")).containsOnly(Rig.success("5000000"));
  }

  @Test
  void manyShortHeaders() throws Exception {
    answerTogether(200, CHUNKED + "a:b\r\n".repeat(24_000), "\r\n0\r\n\r\n");

    assertThat(read(200, "")).allMatch(it -> it.toString().contains("more than 256 headers"));
  }

  @Test
  void manyShortTrailers() throws Exception {
    answerTogether(200, CHUNKED + "\r\n0\r\n" + "a:b\r\n".repeat(24_000), "\r\n");

    assertThat(read(200, "")).allMatch(it -> it.toString().contains("more than 256 headers"));
  }

  @Test
  void longHeaders() throws Exception {
    answerTogether(600, CHUNKED + "a:" + "b".repeat(130_000) + "\r\n\r\n", "0\r\n\r\n");

    assertThat(read(600, "")).containsOnly(Rig.success("null"));
  }

  @Test
  void largeErrorsOfControlCharacters() throws Exception {
    byte[] body = "\u0001".repeat(5_000_000).getBytes(UTF_8);
    server.script = request -> request.reply(400, body);

    assertThat(read(10, "output: size(body)"))
        .containsOnly(new Outcome.Rejected("HTTP 400", false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mcpResultsOfManyValues(boolean compressed) throws Exception {
    String result = "{\"structuredContent\":[" + "{},".repeat(400_000) + "{}]}";
    server.script =
        request -> {
          if (!request.body().contains("\"id\"")) {
            request.reply(202, "");
            return;
          }
          String answer =
              "{\"id\":%s,\"result\":%s}"
                  .formatted(
                      Json.parse(request.body()).tree().path("id"),
                      request.body().contains("tools/call")
                          ? result
                          : "{\"protocolVersion\":\"2025-06-18\"}");
          if (compressed) {
            request.reply(200, ScriptedTool.gzip(answer), "Content-Encoding: gzip");
          } else {
            request.reply(200, answer);
          }
        };

    assertThat(read(compressed ? 100 : 20, "mcp: {tool: t}\noutput: size(body)"))
        .containsOnly(Rig.success("400001"));
  }

  @Test
  void requestsFarLargerThanTheirArguments() throws Exception {
    server.script =
        request -> {
          server.seen.clear();
          Thread.sleep(300);
          request.reply(200, "{}");
        };
    String body = "body: [%s]".formatted("'${{ args.q }}', ".repeat(700) + 1);

    assertThat(read(100, body, "{\"q\":\"%s\"}".formatted("x".repeat(3_000))))
        .containsOnly(Rig.success("{}"));
  }

  @Test
  void largePagesWhoseLargeRequestsGrow() throws Exception {
    String page = "{\"rows\":[\"" + "x".repeat(100_000) + "\"],\"after\":%s}";
    server.script =
        request -> {
          server.seen.clear();
          request.reply(
              200, page.formatted(request.body().contains("further") ? null : "\"further\""));
        };
    String fields = "output: body.rows\npages: {max: 5, next: {after: '${{ body.after }}'}}";

    assertThat(
            read(
                200,
                fields
                    + "\nbody: [%s'${{ args.after }}']".formatted("'${{ args.q }}', ".repeat(17)),
                "{\"after\":\"a\",\"q\":\"%s\"}".formatted("x".repeat(3_000))))
        .allMatch(it -> it instanceof Outcome.Succeeded && it.bytes() > 200_000);
  }

  @Test
  void aReplyOfMoreValuesThanTheHeapHolds() throws Exception {
    String body = "[" + ("[".repeat(50) + "]".repeat(50) + ",").repeat(39_000) + "1]";
    server.script = request -> request.reply(200, body);

    assertThat(read(1, "output: size(body.filter(x, false))"))
        .asString()
        .contains("values of the reply");
  }

  /** No reply ends before all have begun. */
  private void answerTogether(int calls, String start, String end) {
    var begun = new CountDownLatch(calls);
    server.script =
        request -> {
          begun.countDown();
          request.write(start);
          begun.await();
          request.write(end);
        };
  }

  private List<Outcome> read(int calls, String fields) throws Exception {
    return read(calls, fields, "{}");
  }

  private List<Outcome> read(int calls, String fields, String args) throws Exception {
    var flags = new ArrayList<>(WorkerMain.JVM_FLAGS);
    flags.add("-Xmx128m");
    Json tool = StandInLeader.tool("read", server.url(), "timeout: 4m", fields);
    Process worker = leader.startProcess(directory, flags);
    var outcomes = new FutureTask<>(() -> outcomes(tool, calls, args));
    try {
      Thread.startVirtualThread(outcomes);
      Rig.until(() -> outcomes.isDone() || !worker.isAlive() || leader.lostALink);
      assertThat(leader.lostALink)
          .as("a lost link: " + Files.readString(directory.resolve("w1.log")))
          .isFalse();
      assertThat(worker.isAlive()).as("the worker lives").isTrue();
      return outcomes.get();
    } finally {
      outcomes.cancel(true);
      worker.destroyForcibly().waitFor();
    }
  }

  private List<Outcome> outcomes(Json tool, int calls, String args) throws Exception {
    for (int i = 0; i < calls; i++) {
      leader.startRead(tool, args);
    }
    var outcomes = new ArrayList<Outcome>();
    while (outcomes.size() < calls) {
      var ended = leader.report(FromWorker.ReadEnded.class, _ -> true);
      outcomes.add(ended.outcome());
      leader.order(new ToWorker.Forget(List.of(ended.call())));
    }
    return outcomes;
  }
}
