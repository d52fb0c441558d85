package dev.forkline.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Span;
import dev.forkline.store.listing.Summary;
import dev.forkline.store.tables.Ages;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest extends StoreFixture {
  private final Random random = new Random(1);

  @Test
  void historyGoesAWeekAfterTheEndAndALiveWorkflowNever() throws Exception {
    var quick = Facts.of("quick", 2);
    var slow = Facts.of("slow", 1);
    var live = Facts.of("live", 0);
    store.apply(live.start());
    store.apply(live.step(0, Json.NULL));
    quick.run(store, Json.NULL, HOUR);
    slow.run(store, Json.NULL, 3 * DAY);
    store.restore(snapshot("s"));

    expireAt(7 * DAY + HOUR);
    assertThat(store.steps(quick.key(), 0, 1)).hasSize(1);
    assertThat(store.takeDropped()).isFalse();

    expireAt(7 * DAY + HOUR + 1);
    assertThat(store.progress(quick.key())).isNull();
    assertThat(store.takeDropped()).isTrue();
    assertThat(store.steps(slow.key(), 0, 1)).hasSize(1);

    expireAt(1000 * DAY);
    assertThat(store.list(Query.newest("default", 9)))
        .extracting(Summary::key)
        .containsExactly(live.key());
    assertThat(store.steps(live.key(), 0, 1)).hasSize(1);
  }

  @Test
  void postscriptsComeAfterTheEndAndGoWithTheHistory() throws Exception {
    var ended = Facts.of("ended", 0);
    ended.run(store, Json.NULL, HOUR);
    String nonce = requireNonNull(store.submission(ended.key())).nonce();
    Postscript lost = new Postscript.Undelivered("chat", Postscript.Fate.FAILED, "HTTP 403");
    var own = new Fact.PostscriptsAdded(ended.key(), nonce, List.of(lost));
    var stray = new Fact.PostscriptsAdded(ended.key(), "of an earlier workflow", List.of(lost));

    store.apply(new Batch(List.of(own, stray, own)));
    store.apply(new Batch(List.of(own)));
    store.restore(snapshot("s"));
    assertThat(store.postscripts(ended.key())).containsExactly(lost, lost, lost);

    expireAt(8 * DAY);
    store.apply(new Batch(List.of(own)));
    ended.run(store, Json.NULL, HOUR);
    assertThat(store.postscripts(ended.key())).isEmpty();
  }

  @Test
  void budgetTakesTheOldestHistoriesButLeavesTheirIdsForADay() throws Exception {
    Json kept = Facts.noise(random, 8000);
    for (int i = 0; i < 1500; i++) {
      Facts.of("w" + i, i).run(store, Facts.noise(random, 8000), i);
      if (i % 100 == 0) { // One that stays live in each file must not keep the file on disk.
        store.apply(Facts.of("live" + i, i).start());
        store.apply(Facts.of("live" + i, i).step(0, kept));
        snapshot("s" + i);
      }
    }
    snapshot("full");
    expireAt(2000);
    assertThat(store.steps(Facts.of("w0", 0).key(), 0, 1)).as("only just ended").hasSize(1);

    for (int round = 0; round < 20 && store.diskBytes() > BUDGET_BYTES; round++) {
      expireAt(HOUR);
    }
    store.restore(snapshot("trimmed"));
    var oldest = Facts.of("w0", 0).key();

    assertThat(store.diskBytes()).isBetween(BUDGET_BYTES / 2, BUDGET_BYTES);
    assertThat(store.steps(Facts.of("w1400", 0).key(), 0, 1)).hasSize(1);
    assertThat(store.steps(Facts.of("live0", 0).key(), 0, 1))
        .extracting(StepRecord::output)
        .containsExactly(kept);
    assertThat(store.submission(oldest)).isNull();
    assertThat(store.steps(oldest, 0, 1)).isEmpty();

    expireAt(DAY);
    assertThat(store.progress(oldest))
        .isNotNull()
        .extracting(Progress::request, Progress::status)
        .containsExactly("request-0", Status.COMPLETED);

    expireAt(2 * DAY);
    assertThat(store.progress(oldest)).isNull();
    assertThat(store.progress(Facts.of("w1400", 0).key())).isNotNull();
  }

  @Test
  void reusedIdSurvivesTheExpiryOfAPredecessorThatThisReplicaStillHeld() throws Exception {
    Facts.of("same", 1).run(store, Json.parse("1"), 2);
    var second = Facts.of("same", 2 * DAY);
    second.run(store, Json.parse("2"), 2 * DAY);
    assertThat(store.list(Query.newest("default", 9))).hasSize(1);

    expireAt(8 * DAY);

    assertThat(store.steps(second.key(), 0, 1))
        .extracting(StepRecord::output)
        .containsExactly(Json.parse("2"));
  }

  @Test
  void sharedKeyOutstaysItsWindowForThoseWhoWaited() throws Exception {
    var id = new KeyId("default", "page", "abc");
    var holder = new WriteId(Facts.of("a", 1).key(), "n", "wake", 0);
    SharedKey resolved = new SharedKey(id, holder, DAY, null).withReceipt(receipt(0), 3 * DAY);

    change(resolved);
    expireAt(3 * DAY);
    assertThat(store.key(id)).isEqualTo(resolved);
    expireAt(4 * DAY);
    assertThat(store.key(id)).isNull();
  }

  @Test
  void sharedKeyStaysForItsLatestWindowAndForEverWhileOpen() throws Exception {
    var id = new KeyId("default", "page", "abc");
    var holder = new WriteId(Facts.of("a", 1).key(), "n", "wake", 0);
    var open = new SharedKey(id, holder, 30 * DAY, null);
    var applied = new SharedKey(id, holder, 30 * DAY, receipt(0));
    var again = new SharedKey(id, holder, 30 * DAY, receipt(31 * DAY));

    change(open, applied);
    expireAt(30 * DAY + 1000); // This clock may be ahead of the one that began the window.
    assertThat(store.key(id)).isEqualTo(applied);
    assertThat(store.openKeys()).isEmpty();

    change(open, again);
    expireAt(40 * DAY);
    assertThat(store.key(id)).isEqualTo(again);
    expireAt(62 * DAY);
    assertThat(store.key(id)).isNull();

    change(open);
    expireAt(1000 * DAY);
    assertThat(store.openKeys()).containsExactly(open);
    store.apply(new Batch(List.of(new Fact.KeyFreed(id))));
    assertThat(store.key(id)).isNull();
  }

  @Test
  void aFiringStaysForAMonthAfterItWasLastHeardOf() throws Exception {
    var alert = Facts.of("c6eadffa", 0).key();
    var repeated = new Firing(alert, 0, 0, 0, 0, 20 * DAY, null);
    store.apply(new Batch(List.of(new Fact.FiringChanged(new Firing(alert, 0, 0, 0, 0, 0, null)))));
    store.apply(new Batch(List.of(new Fact.FiringChanged(repeated))));
    store.restore(snapshot("s"));

    expireAt(50 * DAY);
    assertThat(store.firing(alert)).isEqualTo(repeated);
    expireAt(52 * DAY);
    assertThat(store.firing(alert)).isNull();
  }

  @Test
  void aJumpOfTheClockAgesNoHistoryNoIdAndNoFiring() throws Exception {
    var ended = Facts.of("ended", 1);
    ended.run(store, Json.NULL, HOUR);
    var firing = new Firing(ended.key(), 0, 0, 0, 0, HOUR, null);
    store.apply(new Batch(List.of(new Fact.FiringChanged(firing))));
    stores.tellAgesBy((now, millis) -> now - millis - 1000 * DAY);

    expireAt(1006 * DAY);
    assertThat(store.submission(ended.key())).isNotNull();
    assertThat(store.firing(ended.key())).isEqualTo(firing);

    expireAt(1032 * DAY);
    assertThat(store.progress(ended.key())).isNull();
    assertThat(store.firing(ended.key())).isNull();
  }

  @Test
  void aWorkflowStaysWhileItHasAWriteAndHoldsUpNoOther() throws Exception {
    var noticing = Facts.of("noticing", 1);
    var later = Facts.of("later", 2);
    WriteId id = endWithANotice(noticing);
    later.run(store, Json.NULL, 2 * HOUR);

    expireAt(30 * DAY);
    store.restore(snapshot("s"));
    expireAt(60 * DAY);
    assertThat(store.submission(noticing.key())).isNotNull();
    assertThat(store.progress(later.key())).isNull();

    store.apply(new Batch(List.of(new Fact.WriteForgotten(id))));
    expireAt(60 * DAY);
    assertThat(store.progress(noticing.key())).isNull();
    assertThat(store.list(Query.newest("default", 9))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHistoryThatWasPassedOverGoesOnceItsWriteHasThoughItsIdStays(boolean restarts)
      throws Exception {
    var noticing = Facts.of("noticing", 1);
    WriteId id = endWithANotice(noticing);
    store.expire(3 * HOUR, Ages.STEADY, HOUR, Long.MAX_VALUE);
    assertThat(store.submission(noticing.key())).isNotNull();

    store.apply(new Batch(List.of(new Fact.WriteForgotten(id))));
    if (restarts) {
      store.restore(snapshot("restart"));
    }
    store.expire(3 * HOUR, Ages.STEADY, HOUR, Long.MAX_VALUE);

    assertThat(store.submission(noticing.key())).isNull();
    assertThat(store.progress(noticing.key())).isNotNull();
  }

  @Test
  void theListOfManyNamespacesHasAHistoryThatOutlastsItsTime() throws Exception {
    Facts kept = Facts.of("kept", 1);
    endWithANotice(kept, new Write.Stage.Due(0, "held"));
    Facts.of("expired", 2).run(store, Json.NULL, HOUR);
    endInManyNamespaces();
    store.expire(7 * DAY, Ages.STEADY, HOUR, Long.MAX_VALUE);

    assertThat(listedEverywhere()).hasSize(41).contains(kept.key());
  }

  @Test
  void theListOfManyNamespacesHasNoIdThatCameWithoutItsHistory() {
    endInManyNamespaces();
    Facts bare = Facts.of("bare", 1);
    var end = (Fact.Advanced) bare.end(0, Status.COMPLETED, HOUR).facts().getFirst();
    store.apply(new Batch(List.of(new Fact.IdKept(bare.key(), "triage", 1, end.progress()))));

    assertThat(listedEverywhere()).hasSize(40).doesNotContain(bare.key());
  }

  private void endInManyNamespaces() {
    for (int i = 0; i < 40; i++) {
      new Facts(new WorkflowKey("team" + i, "w"), "triage", 7 * DAY).run(store, Json.NULL, 7 * DAY);
    }
  }

  private List<WorkflowKey> listedEverywhere() {
    var span = Span.of(Query.newest(Span.EVERYWHERE, 100));
    return store.list(span, _ -> true, null).stream().map(Summary::key).toList();
  }

  private WriteId endWithANotice(Facts noticing) {
    return endWithANotice(noticing, new Write.Stage.InDoubt("restored"));
  }

  private WriteId endWithANotice(Facts noticing, Write.Stage stage) {
    var id = new WriteId(noticing.key(), "n1", WriteId.NOTICE_PREFIX + "1", 0);
    var order =
        new Write.Order(id, "triage", Json.NULL, Json.NULL, "key", null, null, 1, null, null);
    var state =
        new Write.State(
            stage, 1, List.of(), true, true, false, true, 0, 0, null, 1, null, null, null, null,
            null, null, null, null);
    noticing.run(store, Json.NULL, HOUR);
    store.apply(new Batch(List.of(new Fact.WriteChanged(new Write(order, state)))));
    return id;
  }

  private void change(SharedKey... states) {
    for (SharedKey state : states) {
      store.apply(new Batch(List.of(new Fact.KeyChanged(state))));
    }
  }

  private static SharedKey.Receipt receipt(long at) {
    return new SharedKey.Receipt(Json.NULL, Json.NULL, null, null, at);
  }
}
