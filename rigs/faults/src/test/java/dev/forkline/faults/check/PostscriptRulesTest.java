package dev.forkline.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Rule;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostscriptRulesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          failed    | {"in_doubt": {"step": "notice:1"}}            | true
          failed    | {"undelivered_notices": [{"tool": "notice", "status": "sending", "error": "held"}]} | true
          failed    | {"undelivered_notices": [{"tool": "page", "status": "sending", "error": "held"}]} | false
          failed    | {"undelivered_notices": [{"tool": "notice", "status": "failed", "error": "400"}]} | false
          failed    | {"undelivered_notices": [{"tool": "notice", "status": "sent", "error": "held"}]} | false
          failed    | {"undelivered_notices": [{"tool": "notice", "status": "sending"}]} | false
          completed | {"undelivered_notices": [{"tool": "notice", "status": "sending", "error": "held"}]} | false
          completed | {"in_doubt": {"step": "bounce"}}              | false
          completed | {"doubts": [{"step": "bounce"}]}              | false
          completed | {"resolved_later": [{"step": "bounce", "resolved": {"outcome": "applied"}}]} | false
          """)
  void anEndedWorkflowShowsOnlyWhatCanOutlastIt(String status, String part, boolean allowed) {
    var record = new Doctored();
    record
        .states()
        .filter(state -> state.path("status").asText().equals(status))
        .forEach(state -> state.setAll((ObjectNode) Json.parse(part)));

    assertThat(record.verdict().violations(Rule.ENTRIES_NEVER_CHANGE) == 0).isEqualTo(allowed);
  }
}
