package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A worker with a small heap, whose leader has no room for the replies that its tool sends. */
@Timeout(180)
class BackPressureTest {
  private static final int CALLS = 60;
  private static final int TIMEOUT_SECONDS = 5;
  private static final byte[] REPLY = ('"' + "x".repeat(3 << 20) + '"').getBytes(UTF_8);

  @Test
  void repliesWaitPastTheirTimeOutsWhileAWriteGoesThrough(@TempDir Path directory)
      throws Exception {
    var flags = new ArrayList<>(WorkerMain.JVM_FLAGS);
    flags.add("-Xmx128m");
    byte[] zipped = gzip(REPLY);
    try (var leader = new StandInLeader("c0");
        var server = new ScriptedTool()) {
      server.script =
          request -> {
            switch (request.body()) {
              case "{\"zip\":true}" -> send(request, zipped, "Content-Encoding: gzip\r\n");
              case "{\"zip\":false}" -> send(request, REPLY, "");
              default -> request.reply(200, "1");
            }
          };
      leader.room = new ByteBudget(1);
      ByteBudget.Reservation blocker =
          leader.room.portion(new ByteBudget.Line("default", "logs c0"));
      assertThat(blocker.growTo(100, () -> {})).isTrue();
      Json tool = StandInLeader.tool("read", server.url(), "timeout: " + TIMEOUT_SECONDS + "s");
      Process worker = leader.startProcess(directory, flags);
      try {
        var awaited = new HashSet<CallId>();
        for (int i = 0; i < 2 * CALLS; i++) {
          awaited.add(leader.startRead(tool, "{\"zip\":" + (i < CALLS) + "}"));
        }
        leader.report(FromWorker.ReadsDelayed.class, it -> it.calls().containsAll(awaited));
        Thread.sleep(TIMEOUT_SECONDS * 1_000L);
        assertThat(leader.write(StandInLeader.tool("write", server.url()), "{}"))
            .isEqualTo(Rig.success("1"));

        blocker.close();
        while (!awaited.isEmpty()) {
          var ended = leader.report(FromWorker.ReadEnded.class, _ -> true);
          assertThat(ended.outcome().bytes()).isEqualTo(REPLY.length);
          assertThat(ended.tookMillis()).isLessThan(TIMEOUT_SECONDS * 1_000L);
          assertThat(awaited.remove(ended.call())).isTrue();
        }
      } finally {
        worker.destroyForcibly().waitFor();
      }
    }
  }

  private static void send(ScriptedTool.Seen request, byte[] body, String header)
      throws IOException {
    request.write("HTTP/1.1 200 X\r\n" + header + "Content-Length: " + body.length + "\r\n\r\n");
    request.socket().getOutputStream().write(body);
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(plain);
    }
    return bytes.toByteArray();
  }
}
