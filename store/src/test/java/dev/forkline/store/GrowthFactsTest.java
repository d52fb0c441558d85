package dev.forkline.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.forkline.core.growth.Growth;
import dev.forkline.core.growth.Growth.GrowthStage;
import dev.forkline.core.growth.Steward;
import dev.forkline.core.history.BatchPacker;
import dev.forkline.core.history.StoredValues;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.EndedWorkflow;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Remit;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.store.failure.CorruptStoreException;
import dev.forkline.store.failure.StoreFailedException;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Summary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GrowthFactsTest extends GrowthFixture {
  private final Random random = new Random(1);

  @Test
  void eachEndedWorkflowIsListedOnlyByItsOwnerAndKeepsItsPlaceInTheOrder() throws IOException {
    List<Facts> all = IntStream.range(0, 60).mapToObj(i -> Facts.of("w" + i, 100 - i)).toList();
    all.forEach(each -> each.run(store, Json.parse("1"), 1_000 - each.startedAt()));
    grow();
    store.restore(snapshot("grown"));

    List<WorkflowKey> moved = all.stream().map(Facts::key).filter(it -> it.shard(2) == 1).toList();
    List<WorkflowKey> kept = all.stream().map(Facts::key).filter(it -> it.shard(2) == 0).toList();
    assertThat(child.endings(0, 100)).map(EndedWorkflow::key).isEqualTo(moved);
    assertThat(child.list(Query.newest("default", 100))).map(Summary::key).isEqualTo(moved);
    assertThat(store.list(Query.newest("default", 10)))
        .map(Summary::key)
        .isEqualTo(kept.subList(0, 10));
  }

  @Test
  void aLiveWorkflowLargerThanAConsignmentMovesWithWhatItCommittedDuringTheCopy()
      throws IOException {
    Facts moving = moving(0);
    List<Json> outputs = IntStream.range(0, 6).mapToObj(_ -> Facts.noise(random, 70_000)).toList();
    commit(store, moving.start());
    IntStream.range(0, 4).forEach(i -> commit(store, moving.step(i, outputs.get(i))));
    reach(GrowthStage.COPYING);
    IntStream.range(4, 6).forEach(i -> commit(store, moving.step(i, outputs.get(i))));
    var progress = store.progress(moving.key());
    snapshot("before");
    grow();
    store.restore(snapshot("grown"));

    var values = new StoredValues(child, moving.key(), moving.startedAt());
    assertThat(IntStream.range(0, 6).mapToObj(values::output)).isEqualTo(outputs);
    assertThat(child.progress(moving.key())).isEqualTo(progress);
    assertThat(child.live()).containsExactly(moving.key());
    assertThat(store.live()).isEmpty();
  }

  @Test
  void anIdWhoseHistoryHasGoneStaysTakenForTheRestOfItsDay() throws Exception {
    Facts moving = moving(0);
    moving.run(store, Facts.noise(random, 2 * (int) BUDGET_BYTES), HOUR);
    snapshot("flushed");
    expireAt(2 * HOUR);
    assertThat(store.submission(moving.key())).isNull();
    var progress = requireNonNull(store.progress(moving.key()));
    grow();

    expireAt(DAY);
    assertThat(child.progress(moving.key())).isEqualTo(progress);
    assertThat(child.list(Query.newest("default", 10))).isEmpty();
    expireAt(DAY + 2 * HOUR);
    assertThat(child.progress(moving.key())).isNull();
  }

  @ParameterizedTest
  @CsvSource({"false, 0, false", "true, 0, true", "true, 50, false"})
  void theCopyGivesWayOnAPressedNodeUnlessItWouldNeverCatchUp(
      boolean isPressed, int endingMeanwhile, boolean rests) {
    pressed = isPressed;
    runMany("old", 40);
    reach(GrowthStage.COPYING, () -> runMany("new", endingMeanwhile));
    grow();
    assertThat(longestRestMillis > 100).isEqualTo(rests);
  }

  private void runMany(String prefix, int count) {
    for (int i = 0; i < count; i++) {
      Facts each = Facts.of(prefix + i, i);
      commit(store, each.start());
      commit(store, each.end(0, Status.COMPLETED, 100));
    }
  }

  @Test
  void postscriptsArriveOnce() {
    Facts moving = moving(0);
    moving.run(store, Json.parse("1"), 5);
    Postscript lost = new Postscript.Undelivered("pager", Postscript.Fate.FAILED, "refused");
    var more = new Batch(List.of(new Fact.PostscriptsAdded(moving.key(), "n0", List.of(lost))));
    commit(store, more);
    reach(GrowthStage.COPYING);
    commit(store, more);
    grow();
    assertThat(child.postscripts(moving.key())).containsExactly(lost, lost);
  }

  @Test
  void aKeyGoesToItsOwnerAndOneThatMayBeDisplacedToEveryChild() {
    var holder = new WriteId(moving(0).key(), "n0", "page", 0);
    var receipt = new SharedKey.Receipt(Json.NULL, Json.NULL, null, null, 0);
    List<SharedKey> keys =
        IntStream.range(0, 40)
            .mapToObj(
                i ->
                    new SharedKey(
                        new KeyId("default", "pager", "k" + i),
                        holder,
                        HOUR,
                        receipt,
                        true,
                        i < 20 ? null : Long.valueOf(DAY),
                        null,
                        null))
            .toList();
    commit(store, new Batch(keys.stream().<Fact>map(Fact.KeyChanged::new).toList()));
    grow();
    for (SharedKey key : keys) {
      boolean moves = key.id().shard(2) == 1 || key.keptUntil() != null;
      assertThat(child.key(key.id())).isEqualTo(moves ? key : null);
    }
  }

  @Test
  void aReceiptThatNamesItsKeyGoesOnlyWhereThatDoes() {
    var holder = new WriteId(moving(0).key(), "n0", "page", 0);
    var receipt = new SharedKey.Receipt(Json.NULL, Json.NULL, null, null, 0);
    IntFunction<KeyId> named = i -> new KeyId("default", "pager", "k" + i);
    for (int i = 0; i < 20; i++) {
      var displaced =
          new SharedKey(named.apply(-i), holder, HOUR, receipt).keptWith(named.apply(7 * i));
      commit(store, new Batch(List.of(new Fact.KeyChanged(displaced))));
    }

    grow();

    for (int i = 0; i < 20; i++) {
      assertThat(child.key(named.apply(-i)) != null).isEqualTo(named.apply(7 * i).shard(2) == 1);
    }
  }

  @Test
  void anAbandonedAttemptEmptiesTheChildAndLeavesTheParentWhole() {
    commit(store, moving(0).start());
    reach(GrowthStage.SEALING);
    assertThat(child.live()).hasSize(1);
    reach(GrowthStage.ABANDONED);
    assertThat(child.live()).isEmpty();
    assertThat(child.remit()).isEqualTo(new Remit.Spare(1));
    assertThat(store.live()).hasSize(1);
    assertThat(store.remit()).isEqualTo(Remit.Serving.FIRST);
  }

  /** Their terms would fence off the restored cluster's, which begin again. */
  @Test
  void aRestoredShardHasNoForebears() {
    grow();
    var grown = new Growth(1, 1, 1, 2, GrowthStage.DONE, 0, 2, 0, null);
    new Steward(1, 3, child, new Ports(child), CONSIGNMENT_BYTES).heed(2, grown);
    assertThat(requireNonNull(served).forebears()).containsExactly(new Descent.Forebear(0, 1));
    new Steward(1, 2, child, new Ports(child), CONSIGNMENT_BYTES).heed(2, null);
    assertThat(served).isEqualTo(new Descent(1, 2, List.of()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkflowThatBeginsDuringTheCopyBringsAProgramThatHadBeenSwept(boolean fails) {
    Facts old = moving(0);
    commit(store, withProgram(old));
    commit(store, old.end(0, Status.COMPLETED, 1));
    commit(store, withProgram(new Facts(new WorkflowKey("default", "other"), "other", 2 * DAY)));
    assertThat(store.program(old.runbook())).isNull();
    reach(GrowthStage.COPYING);

    Facts fresh = moving("fresh", 2 * DAY);
    commit(store, withProgram(fresh));
    if (fails) {
      commit(store, fresh.end(0, Status.FAILED, 2 * DAY));
    }
    grow();

    assertThat(child.program(fresh.runbook())).isEqualTo(programOf(fresh));
  }

  @Test
  void aLostProgramThatIsFoundDuringTheCopyFollowsItsWorkflow() {
    Facts stuck = moving(0);
    commit(store, stuck.start());
    reach(GrowthStage.COPYING);

    commit(store, new Batch(List.of(new Fact.ProgramKept(programOf(stuck), 1))));
    grow();

    assertThat(child.program(stuck.runbook())).isEqualTo(programOf(stuck));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCopyOfAGrowthPushesNoHistoryOut(boolean isDone) throws Exception {
    List<Facts> all = IntStream.range(0, 56).mapToObj(i -> Facts.of("w" + i, i)).toList();
    all.forEach(each -> each.run(store, Facts.noise(random, (int) BUDGET_BYTES / 64), 100));
    reach(GrowthStage.COPYING);
    assertThat(store.diskBytes() + child.diskBytes()).isGreaterThan(BUDGET_BYTES);
    if (isDone) {
      grow();
    }

    expireAt(HOUR);

    for (Facts each : all) {
      ShardStore owner = isDone && each.key().shard(2) == 1 ? child : store;
      assertThat(owner.submission(each.key())).as("%s", each).isNotNull();
    }
    assertThat(store.diskBytes() + (isDone ? child.diskBytes() : 0)).isLessThan(BUDGET_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theReceiptsThatHaveMovedPushNoHistoryOut(boolean wereWaitedFor) throws Exception {
    Long keptUntil = wereWaitedFor ? Long.valueOf(DAY) : null;
    List<Facts> all = IntStream.range(0, 56).mapToObj(i -> Facts.of("w" + i, i)).toList();
    for (Facts each : all) {
      Json output = Facts.noise(random, (int) BUDGET_BYTES / 128);
      each.run(store, output, 100);
      var receipt = new SharedKey.Receipt(Json.NULL, output, null, null, 0);
      var key =
          new SharedKey(
              keyOf(each),
              new WriteId(each.key(), "n", "page", 0),
              DAY,
              receipt,
              true,
              keptUntil,
              null,
              null);
      commit(store, new Batch(List.of(new Fact.KeyChanged(key))));
    }
    grow();
    snapshot("flushed");
    child.snapshot(directory.resolve("child"));

    expireAt(HOUR);

    for (Facts each : all) {
      assertThat((each.key().shard(2) == 1 ? child : store).submission(each.key())).isNotNull();
      assertThat((keyOf(each).shard(2) == 1 ? child : store).key(keyOf(each))).isNotNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 2, true", "1, 4, false", "32, 2, false"})
  void theCopiesOfOlderReceiptsMustFitTheAdvisedDisk(int receipts, int children, boolean fit) {
    keepOlderReceipts(receipts);

    assertThat(stores.budgetToGrow(children) <= BUDGET_BYTES).isEqualTo(fit);
    clock.set(2 * DAY);
    assertThat(stores.budgetToGrow(children)).isZero();
  }

  @Test
  void thoseCopiesTakeATwentiethOfTheBudgetThatAGrowthAsksFor() throws Exception {
    keepOlderReceipts(32);
    long asked = stores.budgetToGrow(2);

    growAndFlush();

    assertThat(child.diskBytes()).isCloseTo(asked / 20, withinPercentage(10));
  }

  private void keepOlderReceipts(int count) {
    for (int i = 0; i < count; i++) {
      Facts each = Facts.of("w" + i, i);
      Json output = Facts.noise(random, (int) BUDGET_BYTES / 40);
      var receipt = new SharedKey.Receipt(Json.NULL, output, null, null, 0);
      var holder = new WriteId(each.key(), "n", "page", 0);
      var key = new SharedKey(keyOf(each), holder, DAY, receipt);
      commit(store, new Batch(List.of(new Fact.KeyChanged(key))));
    }
  }

  private void growAndFlush() throws Exception {
    grow();
    snapshot("flushed");
    child.snapshot(directory.resolve("child"));
    expireAt(HOUR);
  }

  @Test
  void theBudgetIsWholeAgainOnceTheCopiesOfSuchReceiptsHaveExpired() throws Exception {
    keepOlderReceipts(32);
    growAndFlush();
    expireAt(2 * DAY);

    for (int i = 0; i < 80; i++) {
      moving("late" + i + "-", 2 * DAY)
          .run(child, Facts.noise(random, (int) BUDGET_BYTES / 64), 2 * DAY);
    }
    expireAt(2 * DAY + HOUR);

    assertThat(store.diskBytes() + child.diskBytes()).isLessThan(BUDGET_BYTES);
  }

  private static KeyId keyOf(Facts workflow) {
    return new KeyId("default", "pager", workflow.key().id());
  }

  private static Program programOf(Facts workflow) {
    return new Program(workflow.runbook(), Json.NULL, Map.of());
  }

  private static Batch withProgram(Facts workflow) {
    var facts = new ArrayList<>(workflow.start().facts());
    facts.addFirst(new Fact.ProgramLogged(programOf(workflow)));
    return new Batch(facts);
  }

  @Test
  void aLargeResultMovesInItsPieces() throws IOException {
    Facts moving = moving(0);
    Json result = Facts.noise(random, 300_000);
    commit(store, moving.start());
    commit(store, endWith(moving, result));
    store.restore(snapshot("before"));
    grow();

    Progress end =
        new StoredValues(child, moving.key(), 0).load(requireNonNull(child.progress(moving.key())));
    assertThat(((Phase.Ended) end.phase()).output()).isEqualTo(result);
  }

  @Test
  void aResultThatLacksAPieceIsDamageAndNoExpiry() {
    Facts moving = moving(0);
    commit(store, moving.start());
    Batch end =
        BatchPacker.pack(endWith(moving, Facts.noise(random, 70_000)), BatchPacker.INLINE_BYTES);
    store.apply(
        new Batch(end.facts().stream().filter(it -> !(it instanceof Fact.ValueLogged)).toList()));
    assertCopyFailsAt(moving.key());
  }

  @Test
  void aHistoryThatLacksAStepIsDamageAndNoExpiry() {
    Facts moving = moving(0);
    commit(store, moving.start());
    commit(store, moving.end(1, Status.COMPLETED, 5));
    assertCopyFailsAt(moving.key());
  }

  private void assertCopyFailsAt(WorkflowKey key) {
    var reported = new ArrayList<CorruptStoreException>();
    store.reportTo(reported::add);
    assertThatThrownBy(this::grow)
        .isInstanceOf(StoreFailedException.class)
        .hasMessageContaining("lacks a part of " + key);
    assertThat(reported).as("or each next leader would give up its files too").isEmpty();
    assertThat(child.progress(key)).isNull();
  }

  private static Batch endWith(Facts workflow, Json result) {
    var end = (Fact.Advanced) workflow.end(0, Status.COMPLETED, 5).facts().getFirst();
    return workflow.enter(0, ((Phase.Ended) end.progress().phase()).withOutput(result));
  }
}
