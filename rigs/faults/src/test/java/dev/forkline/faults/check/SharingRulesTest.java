package dev.forkline.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A few workflows from a real run. After its write, one used a call of {@link #OWNER}. */
class SharingRulesTest {
  private static final String OWNER = "wf-505";

  private final Doctored record = new Doctored("shared-record");

  private static boolean isOwners(ObjectNode line) {
    return line.path("workflow").asText().equals(OWNER);
  }

  private void isFound(Rule rule, Runnable falsify) {
    assertThat(record.verdict().violations(rule)).isZero();
    falsify.run();
    assertThat(record.verdict().violations(rule)).isPositive();
  }

  @Test
  void aNeighboursCallFromBeforeTheWrite() {
    isFound(
        Rule.READ_AFTER_BARRIER,
        () ->
            record
                .calls("fix")
                .filter(call -> !isOwners(call))
                .forEach(call -> call.put("replied", Long.MAX_VALUE / 2)));
  }

  @Test
  void aSharedReplyThatIsNotShownAsOne() {
    isFound(
        Rule.REAL_OUTPUT, () -> record.entries("fixed").forEach(entry -> entry.remove("shared")));
  }

  @Test
  void aReplyFromASerialWorkflow() {
    List<ObjectNode> submissions =
        record.answers(Ask.SUBMIT).filter(SharingRulesTest::isOwners).toList();
    isFound(
        Rule.SHARED_READ_IS_ALLOWED,
        () -> submissions.forEach(it -> it.withObjectProperty("request").put("mode", "serial")));
  }

  @Test
  void aReplyThatIsOlderThanShareFor() {
    isFound(
        Rule.SHARED_READ_IS_ALLOWED,
        () ->
            record
                .answers(Ask.SUBMIT)
                .forEach(it -> it.put("asked", it.path("asked").asLong() + 10_000_000)));
  }
}
