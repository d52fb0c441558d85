package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Allowance;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.MemoryStore;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Summary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShardStoreTest extends StoreFixture {

  @Test
  void answersAsTheStoreOnTheHeapDoesAcrossRestarts() throws Exception {
    var random = new Random(1);
    var model = new MemoryStore();
    var workflows = new ArrayList<Facts>();
    for (int round = 0; round < 4; round++) {
      for (int i = 0; i < 50; i++) {
        // Ids that are prefixes of each other, started in the same millisecond.
        var workflow = Facts.of("w" + workflows.size(), workflows.size() / 20);
        workflows.add(workflow);
        var facts = new ArrayList<>(workflow.start().facts());
        int steps = random.nextInt(4);
        for (int step = 0; step < steps; step++) {
          facts.addAll(workflow.step(step, Facts.noise(random, random.nextInt(3000))).facts());
        }
        if (random.nextBoolean()) {
          facts.addAll(workflow.end(steps, Status.FAILED, 99).facts());
        }
        model.apply(new Batch(facts));
        store.apply(new Batch(facts));
      }
      store.restore(snapshot("s" + round));
    }

    assertThat(store.live()).containsExactlyInAnyOrderElementsOf(model.live());
    for (Facts workflow : workflows) {
      WorkflowKey key = workflow.key();
      var progress = model.progress(key);
      assertThat(progress).isNotNull().isEqualTo(store.progress(key));
      assertThat(store.submission(key)).isEqualTo(model.submission(key));
      for (int from = 0; from <= progress.committed(); from++) {
        assertThat(store.steps(key, from, progress.committed()))
            .isEqualTo(model.steps(key, from, progress.committed()));
      }
    }
    assertThat(store.progress(new WorkflowKey("other", "w1"))).isNull();
  }

  @Test
  void itemsThatAreLoggedOneByOneAddUpAcrossARestartAndOutlastAFailure() throws Exception {
    var workflow = Facts.of("w", 1);
    var timing = new StepRecord.Timing(0, 0, 0, 0, 1, false);
    var items = new ArrayList<StepRecord>();
    store.apply(workflow.start());
    for (Batch change :
        List.of(
            workflow.enter(0, Phase.RUNNING),
            workflow.enter(0, Phase.RUNNING),
            workflow.end(0, Status.FAILED, 9))) {
      var item =
          new StepRecord(
              "s" + items.size(),
              StepRecord.Result.COMPLETED,
              Json.NULL,
              Json.NULL,
              null,
              null,
              null,
              false,
              timing);
      var facts = new ArrayList<>(change.facts());
      facts.addFirst(new Fact.ItemsChanged(workflow.key(), 0, items.size(), List.of(item)));
      items.add(item);
      store.apply(new Batch(facts));
      store.restore(snapshot("s" + items.size()));
      assertThat(store.progress(workflow.key())).extracting("items").isEqualTo(items);
    }
  }

  @Test
  void showsEachChangeOfALiveWorkflowAndKeepsItAcrossARestart() throws Exception {
    var model = new MemoryStore();
    var workflow = Facts.of("w", 1);
    var life =
        List.of(
            workflow.start(),
            workflow.step(0, Json.NULL),
            workflow.enter(1, new Phase.Sleeping("nap", 1, 99)),
            workflow.step(1, Json.NULL),
            workflow.step(2, Json.NULL));
    for (Batch batch : life) {
      model.apply(batch);
      store.apply(batch);
      assertThat(store.progress(workflow.key())).isEqualTo(model.progress(workflow.key()));
      store.restore(snapshot("s" + life.indexOf(batch)));
      assertThat(store.progress(workflow.key())).isEqualTo(model.progress(workflow.key()));
    }
  }

  @Test
  void keepsOnlyTheLastAllowancesAcrossARestart() throws Exception {
    assertThat(store.allowances()).isEmpty();
    var calls = List.of(new Allowance.Calls("default", "logs", 20, 30_000, 3));
    var last = new Allowance(2, List.of(new WorkerId("w0", "first")), calls, 99);
    store.apply(
        new Batch(List.of(new Fact.Allowed(List.of(new Allowance(1, List.of(), calls, 9))))));
    store.apply(new Batch(List.of(new Fact.Allowed(List.of(last)))));
    store.restore(snapshot("s"));
    assertThat(store.allowances()).containsExactly(last);
  }

  @Test
  void keepsProgramsAndWritesUntilAWriteIsForgotten() {
    var program = Program.of(Json.parse("{}"), Map.of("page", Json.parse("{\"a\":1}")));
    var id = new WriteId(Facts.of("a", 1).key(), "n", "wake", 0);
    var write =
        new Write(
            new Write.Order(id, "triage", Json.NULL, Json.NULL, "key", null, null, 1, null, null),
            new Write.State(
                new Write.Stage.Withdrawn(),
                0,
                List.of(),
                false,
                false,
                true,
                false,
                0,
                0,
                null,
                1,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null));

    store.apply(new Batch(List.of(new Fact.ProgramLogged(program), new Fact.WriteChanged(write))));
    assertThat(store.writes()).containsExactly(write);
    store.apply(new Batch(List.of(new Fact.WriteForgotten(id))));

    assertThat(store.writes()).isEmpty();
    assertThat(store.program(program.digest())).isEqualTo(program);
  }

  @Test
  void readerNeverLosesSightOfAWorkflowThatIsEnding() {
    var workflows = new ArrayList<Facts>();
    for (int i = 0; i < 2000; i++) {
      workflows.add(Facts.of("w" + i, i));
      store.apply(workflows.getLast().start());
    }
    var ending =
        CompletableFuture.runAsync(
            () -> workflows.forEach(each -> store.apply(each.end(0, Status.CANCELLED, 5000))));
    for (Facts workflow : workflows) {
      boolean ended = false;
      while (!ended && !ending.isDone()) {
        var progress = store.progress(workflow.key());
        assertThat(progress).isNotNull();
        assertThat(store.submission(workflow.key())).isNotNull();
        ended = progress.status().isEnded();
      }
    }
    ending.join();
  }

  @Test
  void pagesOfSeveralShardsMergeIntoEveryMatchOnceNewestFirst() throws Exception {
    var shards = List.of(store, stores.shard(1));
    shards.getLast().restore(null);
    var random = new Random(2);
    var statuses = List.of(Status.RUNNING, Status.COMPLETED, Status.FAILED, Status.CANCELLED);
    var all = new ArrayList<Summary>();
    for (int i = 0; i < 300; i++) {
      var key = new WorkflowKey(random.nextInt(5) == 0 ? "default2" : "default", "w" + i);
      var workflow = new Facts(key, random.nextBoolean() ? "a" : "ab", random.nextInt(40));
      Status status = statuses.get(random.nextInt(4));
      ShardStore shard = shards.get(key.shard(2));
      shard.apply(workflow.start());
      if (status.isEnded()) {
        shard.apply(workflow.end(0, status, 50));
      }
      all.add(new Summary(key, workflow.runbook(), status, workflow.startedAt(), 0, 0, null));
    }

    for (Query first :
        List.of(
            Query.newest("default", 7),
            new Query(
                "default", Set.of(Status.FAILED, Status.RUNNING), "a", false, 10, 30, null, 3),
            new Query("default2", Set.of(Status.COMPLETED), null, false, 0, 1, null, 1))) {
      var listed = new ArrayList<Summary>();
      for (Query query = first; ; query = query.next(listed.getLast())) {
        Query asked = query;
        if (!listed.addAll(query.merge(shards.stream().map(s -> s.list(asked)).toList()))) {
          break;
        }
      }
      assertThat(listed.stream().map(Summary::key))
          .containsExactlyElementsOf(
              all.stream()
                  .filter(first::matches)
                  .sorted(Comparator.comparing(Summary::cursor))
                  .map(Summary::key)
                  .toList());
    }
  }

  @Test
  void anApprovalNeedsAPersonAndATimerDoesNot() {
    var asking = Facts.of("asking", 1);
    var sleeping = Facts.of("sleeping", 2);
    store.apply(asking.start());
    store.apply(asking.enter(0, new Phase.Approving("ask", "Roll back?", 1, 9)));
    store.apply(sleeping.start());
    store.apply(sleeping.enter(0, new Phase.Sleeping("pause", 1, 9)));
    Facts.of("over", 3).run(store, Json.NULL, 4);

    var query = new Query("default", Set.of(), null, true, 0, Long.MAX_VALUE, null, 10);

    assertThat(store.list(query)).extracting(Summary::key).containsExactly(asking.key());
  }
}
