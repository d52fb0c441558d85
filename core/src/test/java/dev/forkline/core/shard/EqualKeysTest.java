package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members of one batch that have one key share its write, even once their workflow must stop. */
class EqualKeysTest {
  private static final String KEYED =
      "tool: page, args: {n: 1}, idempotency_key: k, idempotency_window: 1s";

  private static GroupStory pastItsDeadline(String step) {
    var group = new GroupStory("deadline: 2s\nsteps: [%s]".formatted(step.replace("KEYED", KEYED)));
    group.submit();
    group.story.pass(2500);
    return group;
  }

  @ParameterizedTest
  @CsvSource({
    "'{id: l, for_each: [a, b], at_once: 2, KEYED}', false",
    "'{id: l, for_each: [a, b], at_once: 2, KEYED}', true",
    "'{together: [{id: a, KEYED}, {id: b, KEYED}]}', false"
  })
  void itCompletesIfTheirOneWriteTakesEffect(String step, boolean election) {
    GroupStory group = pastItsDeadline(step);
    if (election) {
      group.story.failOver();
    }
    group.apply(1);

    assertThat(group.status()).isEqualTo(Status.COMPLETED);
    assertThat(group.sent()).containsExactly(1);
  }

  @Test
  void aResumeThatIsStoppedSharesNoWriteThatItInherits() {
    var group =
        new GroupStory(
            "deadline: 2s\nsteps: [{together: [{id: a, %s}, {id: b, %s}]}]"
                .formatted(KEYED, KEYED));
    group.submit();
    group.end(1, GroupStory.REFUSED);
    group.apply(1);
    group.story.pass(10_000);

    group.story.deliveringKeyMail = false;
    group.resume();
    group.story.pass(2500);

    assertThat(group.entries("w:r1")).containsExactly("a FAILED null", "b COMPLETED 10");
  }

  @Test
  void theOtherIsNotSentIfThatIsRefused() {
    GroupStory group = pastItsDeadline("{id: l, for_each: [a, b], at_once: 2, KEYED}");
    group.end(1, GroupStory.REFUSED);

    assertThat(group.status()).isEqualTo(Status.FAILED);
    assertThat(group.sent()).containsExactly(1);
    assertThat(group.story.store().openKeys()).isEmpty();
  }
}
