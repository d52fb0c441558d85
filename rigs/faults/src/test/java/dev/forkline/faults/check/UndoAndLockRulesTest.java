package dev.forkline.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The workflows of two locks from a real run, of which one undid its writes and one was skipped.
 */
class UndoAndLockRulesTest {
  private final Doctored record = new Doctored("lock-record");

  private void isFound(Rule rule, Runnable falsify) {
    assertThat(record.verdict().violations(rule)).isZero();
    falsify.run();
    assertThat(record.verdict().violations(rule)).isPositive();
  }

  @Test
  void anUndoThatTakesEffectTwice() {
    isFound(Rule.AT_MOST_ONCE, () -> record.copy(record.calls("undo:drain"), _ -> {}));
  }

  @Test
  void anUndoThatComesTooSoon() {
    isFound(
        Rule.WRITES_ARE_UNDONE,
        () -> record.calls("undo:drain").forEach(it -> it.put("arrived", 1)));
  }

  @Test
  void anUndoThatCompletesUnsent() {
    isFound(Rule.EFFECT_IS_SHOWN, () -> record.remove(record.calls("undo:drain")));
  }

  @Test
  void aSkipForAStranger() {
    isFound(
        Rule.LOCK_IS_KEPT,
        () ->
            record
                .states()
                .filter(it -> it.has("skipped_for"))
                .forEach(it -> it.put("skipped_for", "wf-1")));
  }

  @Test
  void aWaiterThatReadsAndIsThenCancelledUnseen() {
    record
        .answers(Ask.SUBMIT)
        .flatMap(it -> it.findParents("group").stream())
        .forEach(input -> ((ObjectNode) input).put("group", "group-101"));
    List<ObjectNode> holders =
        record
            .calls("errors")
            .filter(it -> it.path("workflow").asText().equals("wf-3234"))
            .toList();
    holders.forEach(it -> it.put("arrived", 94_000_000));
    record.copy(holders.stream(), it -> it.put("workflow", "wf-2981").put("arrived", 95_000_000));
    // So soon, it may have held the lock first, and its read have arrived late.
    record.answers(Ask.CANCEL).forEach(it -> it.put("asked", 93_900_000));

    isFound(
        Rule.LOCK_IS_KEPT,
        () -> record.answers(Ask.CANCEL).forEach(it -> it.put("asked", 96_000_000)));
  }
}
