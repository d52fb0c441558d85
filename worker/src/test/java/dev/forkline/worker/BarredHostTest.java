package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.tool.Tool;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read that takes many requests makes no more once its host is barred. */
class BarredHostTest extends Rig {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "job: {id: body.id, every: 10ms, done: 'false', poll: {path: '/${{ job_id }}'}, cancel: {path: '/stop/${{ job_id }}'}}",
        "pages: {max: 2, next: {n: 1}}\noutput: []"
      })
  void itFailsWithTheReason(String fields) throws Exception {
    server.script = request -> request.reply(server.seen.size() == 1 ? 200 : 429, "{\"id\":1}");
    CallId call = leader.startRead(tool("read", "timeout: 30d", fields), "{}");
    Uplink.Calling calling = leader.await(Uplink.Calling.class, _ -> true);

    leader.send(new Downlink.Barred(calling.namespace(), calling.tool(), "it is barred"));

    assertThat(
            leader.report(FromWorker.ReadEnded.class, ended -> ended.call().equals(call)).outcome())
        .isEqualTo(new Outcome.Rejected("it is barred", false));
    assertThat(Tool.of(calling.tool()).url()).hasToString(server.url());
    assertThat(server.seen).noneMatch(seen -> seen.line().contains("stop"));
  }
}
