package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A notice is better sent without a parameter than lost, unless it may delete too much. */
class NoticeCallsTest extends Rig {
  @ParameterizedTest
  @CsvSource({
    "notice:1, POST, form, Succeeded",
    "notice:1, POST, query, Succeeded",
    "notice:1, DELETE, query, Rejected",
    "page, POST, form, Rejected"
  })
  void withAnEmptyList(String step, String method, String field, String expected) throws Exception {
    server.script = request -> request.reply(200, "{}");
    Json tool = tool("write", "method: " + method, field + ": {tag: '${{ args.tags }}'}");

    Outcome outcome = leader.outcomeOf(leader.release(tool, "{\"tags\":[]}", it -> of(step, it)));

    assertThat(outcome).asString().startsWith(expected);
    assertThat(server.seen).hasSize(outcome instanceof Outcome.Succeeded ? 1 : 0);
  }

  private static ToolCall of(String step, ToolCall call) {
    return new ToolCall(
            call.id(), call.workflow(), step, call.tool(), call.args(), false, "key", null)
        .withRules(Dialect.REVISED.rules());
  }
}
