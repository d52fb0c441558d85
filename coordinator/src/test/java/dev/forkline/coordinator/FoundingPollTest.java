package dev.forkline.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.coordinator.InitResult.InitOutcome;
import dev.forkline.coordinator.peers.UnavailableException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FoundingPollTest {
  private static final List<String> LIST = List.of("a:1", "b:1", "c:1");
  private static final Candidacy EMPTY = new Candidacy(true, LIST, 0, 0);

  private final Map<String, String> ids = new HashMap<>(Map.of("a:1", "z", "b:1", "y", "c:1", "x"));
  private final Map<String, Candidacy> answers =
      new HashMap<>(Map.of("x", EMPTY, "y", EMPTY, "z", EMPTY));
  private final Set<String> older = new HashSet<>();
  private final FoundingPoll poll = new FoundingPoll("y", ids, answers, older);

  @Test
  void theFirstAddressFoundsWithWhatAnyConfigAsksFor() {
    answers.put("x", new Candidacy(true, LIST, 6, 0));

    assertThat(poll.objection()).isNull();
    assertThat(poll.founder()).isEqualTo("z");
    assertThat(poll.shards()).isEqualTo(6);
    assertThat(poll.replicas()).isEqualTo(3);
  }

  @Test
  void aClusterOutweighsSilenceAndSilenceAMismatch() {
    answers.put("x", new Candidacy(true, List.of("c:1"), 0, 0));
    answers.remove("z");
    assertThatThrownBy(poll::objection)
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("no answer from a:1.");

    answers.put("unlisted", new Candidacy(false, List.of(), 0, 0));
    assertThat(requireNonNull(poll.objection()).outcome()).isEqualTo(InitOutcome.EXISTS);
  }

  @Test
  void listsThatDifferAreRefused() {
    answers.put("x", new Candidacy(true, List.of("b:1", "c:1", "d:1"), 0, 0));

    assertRefused("x has [b:1, c:1, d:1]");
  }

  @Test
  void twoWithOneIdAreRefused() {
    ids.put("c:1", "z");

    assertRefused("a:1 and c:1 both have the id z");
  }

  @Test
  void anOlderReleaseIsRefused() {
    answers.remove("x");
    older.add("x");

    assertRefused("x runs an older release");
  }

  @Test
  void settingsThatDifferOrCannotWorkAreRefused() {
    answers.put("x", new Candidacy(true, LIST, 0, 5));
    assertRefused("must list at least 5");

    answers.put("z", new Candidacy(true, LIST, 0, 3));
    assertRefused("differ in");

    answers.put("x", new Candidacy(true, LIST, 0, 2));
    answers.put("z", EMPTY);
    assertRefused("must be one of [1, 3, 5]");
  }

  private void assertRefused(String why) {
    InitResult result = requireNonNull(poll.objection());
    assertThat(result.outcome()).isEqualTo(InitOutcome.REFUSED);
    assertThat(result.detail()).contains(why);
  }
}
