package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.predictor.TablePredictor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class IdleRunbookTest implements LessonArchive {
  private final Map<String, byte[]> disk = new TreeMap<>();
  private final List<String> fetched = new ArrayList<>();
  private final TablePredictor predictor = new TablePredictor(TablePredictor.DEFAULT_MAX_BYTES);
  private final Drill drill = GuessingTest.chain();
  private boolean isHome = true;

  IdleRunbookTest() {
    drill.planner = new Speculator(drill, predictor, Tactics.ALL, this);
  }

  @Test
  void itLeavesTheHeapAndGuessesAtOnceWhenItIsBack() {
    String own = drill.namespace;
    int guessed = drill.train(10).run().guessed().size();
    List<StepStatistics> known = drill.planner.statistics(own);

    crowdOut();

    assertThat(guessed).isPositive();
    assertThat(predictor.bytes()).isZero();
    assertThat(drill.planner.statistics(own)).isEqualTo(known);
    assertThat(drill.run().guessed()).hasSize(guessed);
  }

  @Test
  void aNodeThatIsNotItsHomeKeepsNothingAndAsksWhenItRunsIt() {
    isHome = false;
    Drill home = GuessingTest.chain().train(10);

    drill.planner.absorb(requireNonNull(home.planner.gossip()), 0);
    assertThat(predictor.bytes()).isZero();

    drill.run();
    assertThat(fetched).containsExactly("drill");
    drill.planner.load(requireNonNull(home.planner.save(home.namespace, "drill")));
    assertThat(drill.run().guessed()).hasSameSizeAs(home.run().guessed());

    crowdOut();
    assertThat(disk).doesNotContainKey(drill.namespace + "/drill");
    assertThat(predictor.bytes()).isZero();
  }

  @Test
  void aDeletedNamespaceIsForgotten() {
    drill.train(10).planner.forget(drill.namespace::equals);

    assertThat(predictor.bytes()).isZero();
    assertThat(drill.planner.statistics(drill.namespace)).isEmpty();
  }

  private void crowdOut() {
    boolean wasHome = isHome;
    isHome = true;
    var others = new ArrayList<Lesson>();
    for (int i = 0; i < TrackRecords.KEPT_IDLE; i++) {
      others.add(new Lesson.Timed("others", "r" + i, "a", 100));
    }
    drill.planner.absorb(News.encode(others, List.of(), Formats.NEWEST), 0);
    isHome = wasHome;
    drill.planner.archiveIdle();
    drill.planner.archiveIdle();
  }

  @Override
  public boolean isHome(String namespace) {
    return isHome;
  }

  @Override
  public byte @Nullable [] read(String namespace, String runbook) {
    return disk.get(namespace + "/" + runbook);
  }

  @Override
  public void write(String namespace, String runbook, byte[] saved) {
    disk.put(namespace + "/" + runbook, saved);
  }

  @Override
  public List<String> runbooks(String namespace) {
    return disk.containsKey(namespace + "/drill") ? List.of("drill") : List.of();
  }

  @Override
  public void fetch(String namespace, String runbook) {
    fetched.add(runbook);
  }
}
