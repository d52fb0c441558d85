package dev.forkline.core.shard.term;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.shard.Urgency;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PendingFactsTest {
  private static final int LARGE = 4 << 20;

  private final PendingFacts pendingFacts = new PendingFacts();
  private final List<String> done = new ArrayList<>();
  private long now;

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
    pendingFacts.cut(now);
    pendingFacts.then("quiet", () -> done.add("late"));
    pendingFacts.committed();
    assertThat(done).containsExactly("q1");

    assertThat(commit()).isEmpty();
    assertThat(done).containsExactly("q1", "late");
  }

  @Test
  void aBacklogIsAsOldAsItsOldestFactsAndOnlyItsOwnNamespaces() {
    List.of("h1", "h2", "h3").forEach(name -> decide("heavy", name, LARGE));
    decide("quiet", "q1", 0);
    assertThat(backlogAt(100)).isEmpty();

    commit();
    decide("heavy", "h4", LARGE);
    decide("quiet", "q2", 0);
    assertThat(backlogAt(600)).isEqualTo(Map.of("heavy", 500L));
    commit();
    assertThat(backlogAt(1_100)).isEqualTo(Map.of("heavy", 1_000L));
    commit();
    assertThat(backlogAt(1_200)).isEqualTo(Map.of("heavy", 600L));
    commit();
    assertThat(backlogAt(1_300)).isEmpty();
  }

  private Map<String, Long> backlogAt(long time) {
    now = time;
    var waits = new HashMap<String, Long>();
    pendingFacts.surveyBacklog(now, waits::put);
    return waits;
  }

  private void decide(String namespace, String name, int bytes) {
    pendingFacts.record(namespace, new Fact.KeyFreed(new KeyId(namespace, "tool", name)), bytes);
    pendingFacts.then(namespace, () -> done.add(name));
    pendingFacts.boundary();
  }

  private List<String> commit() {
    List<Fact> facts = pendingFacts.cut(now).facts();
    pendingFacts.committed();
    return facts.stream().map(fact -> ((Fact.KeyFreed) fact).id().digest()).toList();
  }
}
