package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tools that stop in mid-reply hold up no other namespace. */
class StalledRepliesTest extends Rig {
  private static final int STALLERS = 8;

  @ParameterizedTest
  @CsvSource({"1000, 100000", "15000000, 10"})
  void aNeighboursReplyIsRead(int sentBytes, int neighboursBytes) throws Exception {
    server.script =
        request -> {
          if (request.body().contains("stall")) {
            request.write(
                "HTTP/1.1 200 X\r\nContent-Length: 16000000\r\n\r\n" + "x".repeat(sentBytes));
          } else {
            request.reply(200, "\"" + "x".repeat(neighboursBytes) + "\"");
          }
        };
    Json sized = tool("read", "timeout: 1h", "output: size(body)");
    var stalled = new ArrayList<CallId>();
    for (int i = 0; i < 2 * STALLERS; i++) {
      leader.workflow = new WorkflowKey("busy" + i % STALLERS, "w");
      stalled.add(leader.startRead(sized, "{\"stall\":1}"));
    }
    try {
      until(() -> server.seen.size() == stalled.size());
      for (int beats = 0; beats < 2; beats++) {
        leader.await(Uplink.Heartbeat.class, beat -> beat.openCalls() == stalled.size());
      }
      leader.workflow = StandInLeader.WORKFLOW;

      assertThat(leader.read(sized, "{}")).isEqualTo(success("" + neighboursBytes));
    } finally {
      // The workers of one process share their room.
      leader.order(new ToWorker.Forget(stalled));
      server.close();
      leader.await(Uplink.Heartbeat.class, beat -> beat.openCalls() == 0);
    }
  }
}
