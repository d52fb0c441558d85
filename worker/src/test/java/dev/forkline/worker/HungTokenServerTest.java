package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A wait for a token that never comes uses up its call's time, so that its step ends. */
class HungTokenServerTest extends Rig {
  private static final String JOB =
      "job: {id: body.id, done: body.done, every: 10ms, poll: {path: '/${{ job_id }}'}}";

  private Json behindAToken(String effect, String fields) throws IOException {
    putSecret("KEY", "a-long-secret");
    server.script = _ -> {};
    return tool(
        effect,
        fields,
        "oauth: {token_url: '%s/token', client_id: a, client_secret: KEY}".formatted(server.url()));
  }

  @Test
  void aWriteIsChargedForIt() throws Exception {
    leader.releaseTimed(behindAToken("write", "timeout: 2s"), "{}");

    var ended = leader.report(FromWorker.WriteEnded.class, _ -> true);

    assertThat(ended.outcome()).isInstanceOf(Outcome.NotApplied.class);
    assertThat(ended.tookMillis()).isGreaterThan(200);
  }

  @Test
  void soIsAJob() throws Exception {
    leader.startRead(behindAToken("read", "timeout: 2s\n" + JOB), "{}");

    var ended = leader.report(FromWorker.ReadEnded.class, _ -> true);

    assertThat(ended.outcome()).isInstanceOf(Outcome.NotApplied.class);
    assertThat(ended.tookMillis()).isGreaterThan(200);
  }

  @Test
  void aStepsOwnTimeOutEndsIt() throws Exception {
    leader.startImpatientRead(behindAToken("read", "timeout: 10m"), 300);

    assertThat(leader.report(FromWorker.ReadEnded.class, _ -> true).outcome())
        .isInstanceOf(Outcome.NotApplied.class);
  }

  @Test
  void aJobWhosePollsGetNoTokenEndsWithItsTimeOut() throws Exception {
    Json tool = behindAToken("read", "timeout: 4s\n" + JOB);
    server.script =
        request -> {
          switch (server.seen.size()) {
            case 1 -> request.reply(200, "{\"access_token\":\"a-long-token\"}");
            case 2 -> request.reply(200, "{\"id\": 1}");
            case 3 -> request.reply(401, "revoked");
            default -> {}
          }
        };

    assertThat(leader.read(tool, "{}")).asString().contains("did not finish");

    // Each request for a token hangs for as long as the whole job may take.
    assertThat(server.seen).hasSizeLessThanOrEqualTo(5);
  }
}
