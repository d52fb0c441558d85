package dev.forkline.core.shard.term;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.shard.Urgency;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingFactsTest {
  private static final int LARGE = 4 << 20;

  private final PendingFacts pendingFacts = new PendingFacts();
  private final List<String> done = new ArrayList<>();

  @Test
  void aNeighbourGoesWithTheNextBatchHoweverMuchIsQueued() {
    decide("heavy", "h1", LARGE);
    decide("heavy", "h2", LARGE);
    decide("heavy", "h3", 0);
    decide("quiet", "q1", 0);

    assertThat(commit()).containsExactly("h1", "q1");
    assertThat(done).containsExactly("h1", "q1");
    assertThat(commit()).containsExactly("h2");
    assertThat(commit()).containsExactly("h3");
    assertThat(done).containsExactly("h1", "q1", "h2", "h3");
    assertThat(pendingFacts.urgency()).isEqualTo(Urgency.NONE);
  }

  @Test
  void heavyNamespacesTakeTurns() {
    List.of("a1", "a2", "a3").forEach(name -> decide("a", name, LARGE));
    List.of("b1", "b2").forEach(name -> decide("b", name, LARGE));

    for (String next : List.of("a1", "b1", "a2", "b2", "a3")) {
      assertThat(pendingFacts.urgency()).isEqualTo(Urgency.URGENT);
      assertThat(commit()).containsExactly(next);
    }
  }

  @Test
  void anActionAfterAllWaitsForEveryNamespaceButNotForWhatFollows() {
    decide("heavy", "h1", LARGE);
    decide("heavy", "h2", LARGE);
    pendingFacts.afterAll(() -> done.add("all"));
    decide("heavy", "h3", LARGE);

    commit();
    assertThat(done).containsExactly("h1");
    commit();
    assertThat(done).containsExactly("h1", "h2", "all");
  }

  @Test
  void anActionNeedsABatchThatIsCutAfterIt() {
    decide("quiet", "q1", 0);
    pendingFacts.cut();
    pendingFacts.then("quiet", () -> done.add("late"));
    pendingFacts.committed();
    assertThat(done).containsExactly("q1");

    assertThat(commit()).isEmpty();
    assertThat(done).containsExactly("q1", "late");
  }

  private void decide(String namespace, String name, int bytes) {
    pendingFacts.record(namespace, new Fact.KeyFreed(new KeyId(namespace, "tool", name)), bytes);
    pendingFacts.then(namespace, () -> done.add(name));
    pendingFacts.boundary();
  }

  private List<String> commit() {
    List<Fact> facts = pendingFacts.cut().facts();
    pendingFacts.committed();
    return facts.stream().map(fact -> ((Fact.KeyFreed) fact).id().digest()).toList();
  }
}
