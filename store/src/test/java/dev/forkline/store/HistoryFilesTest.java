package dev.forkline.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.history.StoredValues;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.store.history.Compressor;
import dev.forkline.store.history.GrowingFile;
import dev.forkline.store.history.HistoryFile;
import dev.forkline.store.history.StoreSnapshots;
import dev.forkline.store.tables.Ages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files go, are thinned and are joined, and whatever is still needed stays. */
class HistoryFilesTest extends StoreFixture {
  private final Random random = new Random(1);
  private final Map<Facts, List<Json>> outputs = new LinkedHashMap<>();
  private int format = Formats.NEWEST;
  private int snapshots;

  @Test
  void aWorkflowThatIsParkedPastTheHistoryOnAFullBudgetKeepsEveryStep() throws Exception {
    Facts parked = start("parked", 0);
    step(parked, 200_000);
    for (int day = 0; day < 20; day++) {
      step(parked, 3000);
      for (int i = 0; i < 250; i++) {
        Facts.of(day + "-" + i, day * DAY).run(store, Facts.noise(random, 8000), day * DAY);
      }
      expireAt(day * DAY + HOUR);
      restart();
    }

    assertThat(store.submission(Facts.of("17-0", 0).key())).isNull();
    assertThat(store.diskBytes()).isLessThan(BUDGET_BYTES * 11 / 10);
    assertWhole(parked);
    end(parked, 20 * DAY);
    expireAt(27 * DAY);
    assertWhole(parked);
    expireAt(28 * DAY);
    assertThat(files()).isEmpty();
  }

  @Test
  void aCrashAsTheFormatRisesLosesNothingOfEitherKind() throws Exception {
    format = Formats.THIRD;
    Facts ended = start("ended", 0);
    Facts across = start("across", 0);
    step(ended, 200_000);
    step(across, 200_000);
    end(ended, 1);
    Path third = snapshot("third");
    assertThat(Files.readString(third.resolve(StoreSnapshots.LABEL)))
        .contains("format=1")
        .doesNotContain("history-");

    format = Formats.FOURTH;
    Facts later = Facts.of("later", 2);
    for (int life = 0; life < 2; life++) {
      store.restore(third);
      outputs.computeIfPresent(across, (_, all) -> new ArrayList<>(all.subList(0, 1)));
      start("later", 2);
      step(later, 200_000);
      commit(across, Json.parse('"' + "it compresses ".repeat(100) + '"'));
      List.of(ended, across, later).forEach(this::assertWhole);
    }
    end(across, 3);
    end(later, 3);
    restart();

    List.of(ended, across, later).forEach(this::assertWhole);
    expireAt(8 * DAY);
    assertThat(store.diskBytes()).isLessThan(50_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void inAnyOrderOfEventsOnlyWhatHasExpiredGoes(int seed) throws Exception {
    random.setSeed(seed);
    var live = new ArrayList<Facts>();
    var endedAt = new LinkedHashMap<Facts, Long>();
    for (long now = 0; now < 6000; now++) {
      int die = random.nextInt(1000);
      if (die < 150 || live.isEmpty()) {
        live.add(start("w" + now, now));
      } else if (die < 290) {
        Facts ending = live.remove(random.nextInt(live.size() / 2, live.size()));
        end(ending, now);
        endedAt.put(ending, now);
      } else if (die < 300) {
        store.expire(now, Ages.STEADY, 500, Long.MAX_VALUE);
      } else if (die < 310) {
        store.thin(random.nextBoolean() ? 0 : 300_000);
      } else if (die < 314) {
        restart();
      } else {
        step(live.get(random.nextInt(live.size())), die < 317 ? 300_000 : random.nextInt(3000));
      }
    }
    store.expire(6000, Ages.STEADY, 500, Long.MAX_VALUE);

    live.forEach(this::assertWhole);
    for (var each : endedAt.entrySet()) {
      if (each.getValue() < 5500) {
        assertThat(store.submission(each.getKey().key())).isNull();
      } else {
        assertWhole(each.getKey());
      }
    }
    live.forEach(workflow -> end(workflow, 6000));
    expireAt(8 * DAY);
    assertThat(files()).isEmpty();
  }

  @Test
  void whatHasExpiredLeavesAFileThatStillHoldsOthersAlsoAfterARestart() throws Exception {
    Facts.of("old", 0).run(store, Json.parse("\"a private output\""), 0);
    Facts young = start("young", DAY);
    step(young, 100_000);
    end(young, DAY);
    store.expire(7 * DAY + 1, Ages.STEADY, 7 * DAY, Long.MAX_VALUE);
    restart();
    assertThat(textOfFiles()).contains("a private output");

    expireAt(7 * DAY + 1);

    assertThat(textOfFiles()).doesNotContain("a private output");
    assertThat(store.takeDropped()).isTrue();
    assertWhole(young);
  }

  /**
   * A child's copy of an ended workflow is live until it is whole, and its id can be used again.
   */
  @Test
  void aStartReplacesALiveWorkflowOfTheSameId() throws Exception {
    step(start("same", 0), 100);
    Facts second = start("same", 2 * DAY);
    step(second, 100);

    assertThat(requireNonNull(store.submission(second.key())).startedAt()).isEqualTo(2 * DAY);
    assertWhole(second);
    end(second, 2 * DAY);
    expireAt(10 * DAY);
    assertThat(files()).isEmpty();
  }

  /** It is logged after the ending that holds its stand-in. */
  @Test
  void aLargeResultOutlastsARestartAndThenExpires() throws Exception {
    Facts large = start("large", 0);
    Json result = Facts.noise(random, 200_000);
    apply(
        large.enter(
            0, new Phase.Ended(Status.COMPLETED, result, null, 1, List.of(), List.of(), null)));
    restart();

    var end = (Phase.Ended) requireNonNull(store.progress(large.key())).phase();
    assertThat(new StoredValues(store, large.key(), 0).load(requireNonNull(end.output())))
        .isEqualTo(result);
    expireAt(8 * DAY);
    assertThat(files()).isEmpty();
  }

  @Test
  void theSmallFilesOfManySnapshotsAreJoined() throws Exception {
    Facts slow = start("slow", 0);
    for (int i = 0; i < 12; i++) {
      step(slow, 100);
      snapshot("s" + i);
    }

    expireAt(HOUR);

    assertThat(files()).hasSize(1);
    assertThat(store.takeDropped()).isFalse();
    assertWhole(slow);
  }

  @Test
  void aValueOfAnySizeIsWholeBeforeWhileAndAfterItsBlockIsWritten() throws IOException {
    Facts workflow = start("all", 0);
    int block = GrowingFile.BLOCK_BYTES;
    for (int bytes : new int[] {1, 200, 32_000, 33_000, block - 50, block, 3 * block, 5}) {
      for (int i = 0; i < 5; i++) {
        step(workflow, bytes + i);
        assertWhole(workflow);
      }
    }
    end(workflow, 1);
    restart();
    assertWhole(workflow);
  }

  @Test
  void aReaderNeverMissesARecordThatIsLeavingForTheDisk() {
    Facts workflow = start("long", 0);
    Json output = Facts.noise(random, 30_000);
    var writer =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 3_000).forEach(i -> apply(workflow.step(i, output))));
    while (!writer.isDone()) {
      int count = requireNonNull(store.progress(workflow.key())).committed();
      if (count > 0) {
        assertThat(store.steps(workflow.key(), count - 1, count))
            .map(StepRecord::output)
            .containsExactly(output);
      }
    }
    writer.join();
  }

  @Test
  void aReaderNeverMissesARecordThatIsChangingFiles() {
    Facts read = start("read", 0);
    for (int i = 0; i < 300; i++) {
      step(read, 100);
      Facts.of("w" + i, i).run(store, Facts.noise(random, 10_000), i);
    }
    var over = new AtomicBoolean();
    var reader =
        CompletableFuture.runAsync(
            () -> {
              while (!over.get()) {
                assertWhole(read);
              }
            });

    for (int now = 0; now < 300; now += 2) {
      store.expire(now, Ages.STEADY, 1, Long.MAX_VALUE);
      store.thin(0);
      assertWhole(read);
    }

    over.set(true);
    reader.join();
  }

  private Facts start(String id, long at) {
    Facts workflow = Facts.of(id, at);
    outputs.put(workflow, new ArrayList<>());
    apply(workflow.start());
    return workflow;
  }

  private void step(Facts workflow, int bytes) {
    commit(workflow, Facts.noise(random, bytes));
  }

  private void commit(Facts workflow, Json output) {
    apply(workflow.step(outputsOf(workflow).size(), output));
    outputsOf(workflow).add(output);
  }

  private void end(Facts workflow, long at) {
    apply(workflow.end(outputsOf(workflow).size(), Status.COMPLETED, at));
  }

  private void apply(Batch decided) {
    store.apply(Compressor.pack(decided, format), format);
  }

  private void restart() throws IOException {
    store.restore(snapshot("restart-" + snapshots++));
  }

  private void assertWhole(Facts workflow) {
    var values = new StoredValues(store, requireNonNull(store.submission(workflow.key())));
    List<StepRecord> steps = store.steps(workflow.key(), 0, outputsOf(workflow).size());
    assertThat(values.load(steps)).map(StepRecord::output).isEqualTo(outputsOf(workflow));
  }

  private List<Json> outputsOf(Facts workflow) {
    return requireNonNull(outputs.get(workflow));
  }

  private String textOfFiles() throws IOException {
    var text = new StringBuilder();
    for (Path file : files()) {
      text.append(Files.readString(file, ISO_8859_1));
    }
    return text.toString();
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> all = Files.list(directory.resolve("work/shard-0"))) {
      return all.filter(HistoryFile::isOne).toList();
    }
  }
}
