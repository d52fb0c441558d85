package dev.forkline.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.WriteAttempt.Caveat;
import dev.forkline.core.state.WriteAttempt.Result;
import dev.forkline.core.state.WriteAttempt.Witness;
import dev.forkline.core.state.WriteAttempts.Decision;
import dev.forkline.core.state.WriteAttempts.Effect;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteEffectTest {
  private static final Result[] UNAPPLIED = {
    Result.NOT_SENT,
    Result.NOT_SENT,
    Result.NOT_APPLIED,
    Result.NOT_APPLIED,
    Result.UNKNOWN,
    Result.OPEN
  };

  @ParameterizedTest
  @CsvSource({
    "NOT_SENT,    NONE,      RESEND WITHDRAW END_DOUBT FAIL",
    "NOT_APPLIED, NONE,      RESEND WITHDRAW END_DOUBT FAIL",
    "NOT_APPLIED, DOUBTED,   RESEND WITHDRAW END_DOUBT",
    "NOT_APPLIED, FORCED,    RESEND WITHDRAW",
    "NOT_APPLIED, TIMED_OUT, RESEND",
    "UNKNOWN,     NONE,      ''",
    "OPEN,        NONE,      ''",
    "APPLIED,     NONE,      ''"
  })
  void aLaterRefusalAllowsNoMoreThanAnEarlierAttempt(Result result, Caveat caveat, String allowed) {
    var attempts =
        new WriteAttempts(
            List.of(attempt(0, result, caveat), attempt(1, Result.NOT_APPLIED, Caveat.NONE)));

    assertThat(
            String.join(
                " ", Stream.of(Decision.values()).filter(attempts::allow).map(Enum::name).toList()))
        .isEqualTo(allowed);
  }

  @Test
  void oneSuccessOutweighsEveryUnknown() {
    var attempts =
        new WriteAttempts(List.of(attempt(0, Result.APPLIED, Caveat.TIMED_OUT))).andUnlogged();

    assertThat(effects(attempts)).containsOnly(Effect.APPLIED);
  }

  @Test
  void foldingKeepsTheListShortAndChangesNoAnswer() {
    var random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      WriteAttempts whole = WriteAttempts.NONE;
      WriteAttempts kept = WriteAttempts.NONE;
      for (int number = 0; number < 10; number++) {
        WriteAttempt next = anyAttempt(number, random);
        whole = whole.plus(next);
        kept = kept.folded().plus(next);

        assertThat(effects(kept)).isEqualTo(effects(whole));
        assertThat(kept.senders()).isEqualTo(whole.senders());
        assertThat(kept.noEarlierHasLeft()).isEqualTo(whole.noEarlierHasLeft());
        assertThat(kept.all()).hasSizeLessThanOrEqualTo(4 + kept.senders().size());
      }
    }
  }

  private static List<Effect> effects(WriteAttempts attempts) {
    return Stream.of(Decision.values()).map(attempts::effect).toList();
  }

  private static WriteAttempt anyAttempt(int number, Random random) {
    Caveat caveat =
        random.nextInt(5) > 0 ? Caveat.NONE : List.of(Caveat.values()).get(random.nextInt(4));
    return attempt(number, UNAPPLIED[random.nextInt(UNAPPLIED.length)], caveat);
  }

  private static WriteAttempt attempt(int number, Result result, Caveat caveat) {
    var intent = new Write.Intent(new CallId(0, 1, number, null), new WorkerId("w", "1", null), 0);
    return WriteAttempt.released(intent, 1).ended(result, Witness.WORKER).with(caveat);
  }
}
