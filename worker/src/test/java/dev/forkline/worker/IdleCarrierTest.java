package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.forkline.runbook.Json;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A worker's heartbeat can wait behind a virtual thread, so none of those may do long work. */
class IdleCarrierTest {
  private static final String RESULT = "{\"structuredContent\":[" + "{},".repeat(400_000) + "{}]}";

  @AutoClose private final StandInLeader leader = new StandInLeader("c0");
  @AutoClose private final ScriptedTool server = new ScriptedTool();

  IdleCarrierTest() throws IOException {}

  /** Bytes stand for work, since they do not depend on how busy the machine is. */
  @Test
  void aLargeMcpResultIsReadOnAnotherThread() throws Exception {
    server.script =
        request -> {
          var answering = new FutureTask<>(() -> answer(request));
          Thread.ofPlatform().start(answering);
          request.reply(200, answering.get(), "Content-Encoding: gzip");
        };
    Json tool = StandInLeader.tool("read", server.url(), "mcp: {tool: t}", "output: size(body)");
    try (var _ = leader.startWorker(new Secrets(null, Map.of()))) {
      assertThat(leader.read(tool, "{}")).isEqualTo(Rig.success("400001"));
      long before = allocatedOnCarriers();

      assertThat(leader.read(tool, "{}")).isEqualTo(Rig.success("400001"));

      assertThat(allocatedOnCarriers() - before).isLessThan(RESULT.length());
    }
  }

  private static byte[] answer(ScriptedTool.Seen request) throws IOException {
    return ScriptedTool.gzip(
        "{\"id\":%s,\"result\":%s}"
            .formatted(
                Json.parse(request.body()).tree().get("id"),
                request.body().contains("tools/call")
                    ? RESULT
                    : "{\"protocolVersion\":\"2025-06-18\"}"));
  }

  private static long allocatedOnCarriers() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getClass().getSimpleName().equals("CarrierThread"))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
        .reduce(Long::sum)
        .orElseThrow();
  }
}
