package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader hears of the {@code Retry-After} that an overdue read is waiting out. */
class OverduePausesTest extends Rig {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "pages: {max: 5, next: {at: '${{ body.id }}'}}",
        "job: {id: body.id, every: 10ms, done: body.done, poll: {path: '/${{ job_id }}'}}"
      })
  void ofALaterPageOrAPoll(String kind) throws Exception {
    server.script =
        request ->
            request.reply(server.seen.size() == 1 ? 200 : 429, "{\"id\":1}", "Retry-After: 300");

    leader.startImpatientRead(tool("read", kind, "output: []", "timeout: 10m"), 100);

    assertThat(
            leader
                .report(FromWorker.ReadOverdue.class, it -> it.pauseMillis() != null)
                .pauseMillis())
        .isBetween(180_000L, 300_000L);
    assertThat(server.seen).hasSize(2);
  }
}
