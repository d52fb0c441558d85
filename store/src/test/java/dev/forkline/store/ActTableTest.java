package dev.forkline.store;

import static dev.forkline.store.tables.ActTable.KEPT_IN_ALL;
import static dev.forkline.store.tables.ActTable.KEPT_OF_A_KIND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Act;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.store.listing.ActQuery;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ActTableTest extends GrowthFixture {
  @Test
  void pagesAreNewestFirstAndFiltered() {
    Act first = act(10, "a", "ana", Act.Kind.START, "shop");
    Act second = act(20, "b", "ana", Act.Kind.APPROVE, "shop");
    Act twin = act(20, "c", "bo", Act.Kind.CANCEL, "shop");
    Act other = act(30, "d", "ana", Act.Kind.CANCEL, "shop2");
    log(List.of(other, first, twin, second));

    assertThat(all(null, null)).containsExactly(other, second, twin, first);
    assertThat(all("shop", null)).containsExactly(second, twin, first);
    assertThat(all(null, "ana")).containsExactly(other, second, first);
    assertThat(all("shop", "ana")).containsExactly(second, first);
    assertThat(all(null, "an")).isEmpty();
    assertThat(store.acts(new ActQuery("shop", null, 20, null, 9))).containsExactly(second, twin);
    assertThat(store.acts(new ActQuery("shop", null, 0, new ActQuery.Position(20, "b"), 1)))
        .containsExactly(twin);
    assertThat(store.acts(new ActQuery("shop", null, 25, new ActQuery.Position(20, "b"), 1)))
        .isEmpty();
  }

  @Test
  void aFloodPushesOutOnlyItsOwnKindInItsOwnNamespace() {
    Act approval = act(1, "a", "ana", Act.Kind.APPROVE, "shop");
    Act neighbours = act(1, "b", "bo", Act.Kind.CANCEL, "shop2");
    log(List.of(approval, neighbours));
    for (int round = 0; round < 3; round++) {
      log(cancels("shop", 10 + round * KEPT_OF_A_KIND, KEPT_OF_A_KIND));
    }

    assertThat(all(null, null)).hasSize(KEPT_OF_A_KIND + 2).endsWith(approval, neighbours);
    assertThat(all("shop", "robot"))
        .hasSize(KEPT_OF_A_KIND)
        .allMatch(act -> act.at() >= 10 + 2 * KEPT_OF_A_KIND);
  }

  @Test
  void manyNamespacesTogetherHaveABound() {
    for (int tenant = 0; tenant < 2 * KEPT_IN_ALL / KEPT_OF_A_KIND; tenant++) {
      log(cancels("t" + tenant, tenant * KEPT_OF_A_KIND, KEPT_OF_A_KIND));
    }

    assertThat(all(null, null).size()).isBetween(KEPT_IN_ALL, KEPT_IN_ALL + KEPT_IN_ALL / 10);
    assertThat(all("t0", null)).isEmpty();
  }

  @Test
  void actsOutlastAGrowthExpiryAndARestart() throws Exception {
    List<Act> acts = cancels("shop", 1, 16);
    log(acts);
    grow();
    expireAt(1000 * DAY);
    store.restore(snapshot("last"));

    assertThat(all("shop", null)).isEqualTo(acts.reversed());
    assertThat(child.acts(new ActQuery(null, null, 0, null, 99))).isEmpty();
  }

  private List<Act> all(@Nullable String namespace, @Nullable String by) {
    return store.acts(new ActQuery(namespace, by, 0, null, Integer.MAX_VALUE));
  }

  private void log(List<Act> acts) {
    commit(store, new Batch(acts.stream().<Fact>map(Fact.Acted::new).toList()));
  }

  private static List<Act> cancels(String namespace, int from, int count) {
    return LongStream.range(from, from + count)
        .mapToObj(at -> act(at, "c" + at, "robot", Act.Kind.CANCEL, namespace))
        .toList();
  }

  private static Act act(long at, String id, String by, Act.Kind kind, String namespace) {
    return new Act(at, id, by, kind, new WorkflowKey(namespace, id));
  }
}
