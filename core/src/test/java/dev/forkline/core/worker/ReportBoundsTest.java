package dev.forkline.core.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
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
  void andNoStandInForAStoredValueNorTooLarge() {
    assertRefused(Json.of(new Json.StandIn(1, 100)));
    assertRefused(Json.parse('"' + "x".repeat(Limits.MAX_OUTPUT_BYTES) + '"'));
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
