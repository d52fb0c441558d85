package dev.forkline.core.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.call.ReplyReader;
import dev.forkline.runbook.json.Masks;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportBoundsTest {
  private static final CallId CALL = new CallId(0, 1, 1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "1,\"status\":\"completed\"",
        "[1,\n2]",
        "\"a\"\n",
        " 1",
        "\uFEFF1",
        "{",
        "1e999"
      })
  void anOutputMustBeOneValueOnOneLine(String text) {
    assertRefused(Json.trusted(text.getBytes(UTF_8)));
  }

  @Test
  void andNoStandInForAStoredValue() {
    assertRefused(Json.of(new Json.StandIn(1, 100)));
  }

  @Test
  void oneThatIsTooLargeFailsAReadAndCompletesAWriteWithoutIt() {
    var large =
        new Outcome.Succeeded(Json.parse('"' + "x".repeat(Limits.MAX_OUTPUT_BYTES) + '"'), null);
    var write = new WriteId(new WorkflowKey("default", "a"), "n", "page", 0);
    String why = ReplyReader.tooLarge(Limits.MAX_OUTPUT_BYTES);

    assertThat(ReportBounds.apply(new FromWorker.ReadEnded(CALL, large, 1)))
        .isEqualTo(new FromWorker.ReadEnded(CALL, new Outcome.Rejected(why, false), 1));
    assertThat(ReportBounds.apply(new FromWorker.WriteEnded(CALL, write, large, 1)))
        .isEqualTo(
            new FromWorker.WriteEnded(CALL, write, new Outcome.Succeeded(Json.NULL, why), 1));
  }

  @Test
  void masksKeepTheirMarks() {
    byte[] masked =
        Masks.apply(
            "{\"hunter2\":[\"a \\\" hunter2\"]}".getBytes(UTF_8),
            text -> text.replace("hunter2", Masks.TEXT));
    FromWorker report = success(Json.trusted(masked));

    assertThat(ReportBounds.apply(report)).isEqualTo(report);
  }

  @Test
  void noDurationIsNegativeOrOverflowsATime() {
    var told = new FromWorker.ReadEnded(CALL, new Outcome.Unknown("", Long.MAX_VALUE), -5);

    assertThat(ReportBounds.apply(told))
        .isEqualTo(
            new FromWorker.ReadEnded(CALL, new Outcome.Unknown("", Limits.MAX_DURATION_MILLIS), 0));
  }

  @Test
  void termsAreLeftOut() {
    var told =
        new FromWorker.Holding(0, 2, List.of(), List.of(), List.of(new FromWorker.Term(1, 99)));

    assertThat(ReportBounds.apply(told)).isEqualTo(new FromWorker.Holding(0, 2, List.of()));
  }

  private static void assertRefused(Json output) {
    assertThatThrownBy(() -> ReportBounds.apply(success(output)))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static FromWorker success(Json output) {
    return new FromWorker.ReadEnded(CALL, new Outcome.Succeeded(output, null), 1);
  }
}
