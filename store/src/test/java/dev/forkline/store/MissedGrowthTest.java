package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.growth.Growth;
import dev.forkline.core.growth.Growth.GrowthStage;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Remit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a lost majority, the metadata has a growth that the parent's log lacks. */
class MissedGrowthTest extends GrowthFixture {
  private static final Remit BEGUN = new Remit.Serving(new Descent(1, 2, List.of()));

  private final Facts old = moving("old", 0);

  @BeforeEach
  void startAWorkflowThatIsToMove() {
    commit(store, old.start());
  }

  @Test
  void aChildThatLacksItTooIsFilled() {
    reach(GrowthStage.DONE);

    assertThat(child.live()).containsExactly(old.key());
    assertThat(child.remit().servesAmong(2)).isTrue();
    assertThat(store.live()).isEmpty();
    assertThat(store.remit()).isEqualTo(new Remit.Serving(new Descent(0, 2, List.of())));
  }

  @Test
  void aChildThatHasRunOnKeepsWhatItHas() {
    Facts later = moving("later", 1);
    commit(child, new Batch(List.of(new Fact.ProgramLogged(PROGRAM))));
    commit(child, later.start());
    electTheChildWith(BEGUN);

    reach(GrowthStage.DONE);

    assertThat(child.live()).containsExactly(later.key());
    assertThat(child.remit()).isEqualTo(BEGUN);
    assertThat(store.live()).isEmpty();
  }

  @Test
  void aLaterOrderHasNeitherServeNorGiveAnythingUp() {
    heed(new Growth(2, 1, 2, 4, GrowthStage.SEALING, 0, 4, 0, null), () -> {});

    assertThat(store.live()).containsExactly(old.key());
    assertThat(store.remit()).isEqualTo(Remit.Serving.FIRST);
    assertThat(child.remit()).isEqualTo(Remit.Serving.FIRST);
    assertThat(parentsSteward.headway().attempt()).isZero();
  }

  @Test
  void aChildThatHasRunOnVouchesForNoOtherGrowth() {
    electTheChildWith(BEGUN);

    reach(GrowthStage.COPYING);
    reach(GrowthStage.SEALING);

    assertThat(parentsSteward.headway().delivered()).isFalse();
  }
}
