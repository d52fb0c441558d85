package dev.forkline.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Span;
import dev.forkline.store.listing.Summary;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StoredWritesTest extends StoreFixture {
  private static final Facts WORKFLOW = Facts.of("a", 1);
  private static final WriteId ID = new WriteId(WORKFLOW.key(), "n1", "page", 2);
  private static final Write.Stage DUE = new Write.Stage.Due(0, "");

  private static Write.State state(Write.Stage stage, boolean detached) {
    return new Write.State(
        stage, 1, List.of(), true, true, detached, detached, 0, 0, null, 1, null, null, null, null,
        null, null, null, null);
  }

  private void begin(Json args) {
    var key = new KeyId("default", "page", "digest");
    var order = new Write.Order(ID, "triage", Json.NULL, args, "key", key, null, 1, null, null);
    apply(new Fact.WriteChanged(new Write(order, state(DUE, false))));
  }

  private void apply(Fact fact) {
    store.apply(new Batch(List.of(fact)));
  }

  private @Nullable Phase listedPhase() {
    return store.list(Query.newest("default", 9)).getFirst().phase();
  }

  @Test
  void anEndedWorkflowIsListedWithTheDoubtThatHoldsItsSharedKey() throws Exception {
    begin(Json.NULL);
    apply(new Fact.WriteMoved(ID, state(new Write.Stage.InDoubt("500"), true)));
    WORKFLOW.run(store, Json.NULL, 2);
    assertThat(listedPhase()).isInstanceOf(Phase.Doubting.class);

    store.restore(snapshot("snapshot"));
    var listed = (Phase.Doubting) requireNonNull(listedPhase());
    assertThat(listed.doubt().attempt()).isEqualTo(2001);
    assertThat(listed.doubt().restored()).isNull();

    apply(new Fact.WriteMoved(ID, state(new Write.Stage.Withdrawn(), true)));
    assertThat(listedPhase()).isNull();
  }

  @Test
  void aDoubtFromBeforeABackupIsListedAsOneOfTheRestore() {
    begin(Json.NULL);
    apply(new Fact.WriteMoved(ID, state(new Write.Stage.InDoubt("500"), true)));
    WORKFLOW.run(store, Json.NULL, 2);

    Span all = Span.of(Query.newest("default", 9));
    Summary row = store.list(all, _ -> true, new Restore("r1", 5)).getFirst();

    assertThat(((Phase.Doubting) requireNonNull(row.phase())).doubt().restored()).isTrue();
  }

  @Test
  void theEndOfOlderKeysOutlastsASnapshot() throws Exception {
    assertThat(store.haveOlderKeysEnded()).isFalse();
    assertThat(store.haveOlderResumesEnded()).isFalse();
    apply(new Fact.OlderResumesEnded());
    apply(new Fact.OlderKeysEnded());

    store.restore(snapshot("snapshot"));

    assertThat(store.haveOlderKeysEnded()).isTrue();
    assertThat(store.haveOlderResumesEnded()).isTrue();
  }

  @Test
  void largeArgumentsAreReadOnlyOneWriteAtATime() {
    Json args = Facts.noise(new Random(1), 100_000);
    begin(args);

    assertThat(store.writes().getFirst().order().args().standIn()).isNotNull();
    assertThat(requireNonNull(store.order(ID)).args()).isEqualTo(args);
  }

  @Test
  void theArgumentsOfASettledWritePushNoHistoryOut() throws Exception {
    WORKFLOW.run(store, Json.NULL, 2);
    begin(Facts.noise(new Random(1), 2 * (int) BUDGET_BYTES));
    snapshot("held");
    apply(new Fact.WriteForgotten(ID));

    expireAt(HOUR);

    assertThat(store.submission(WORKFLOW.key())).isNotNull();
    assertThat(store.diskBytes()).isLessThan(BUDGET_BYTES);
  }
}
