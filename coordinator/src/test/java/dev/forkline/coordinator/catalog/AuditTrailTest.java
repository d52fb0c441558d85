package dev.forkline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import org.junit.jupiter.api.Test;

class AuditTrailTest {
  private CatalogState state = CatalogState.initial();
  private long now;

  @Test
  void aNamespaceThatFloodsItPushesOutOnlyItsOwnEntriesAndKnowsThatItHas() {
    note("quiet", Formats.THIRD);
    Command first = note("loud", Formats.THIRD);
    flood(Formats.THIRD);

    assertThat(state.audit()).hasSize(CatalogLimits.KEPT_AUDIT_ENTRIES);
    assertThat(state.audit().getFirst().namespace()).isEqualTo("quiet");
    assertThat(state.mayHaveForgotten(first, now)).isTrue();
  }

  @Test
  void aFloodOfATrailThatIsFullPushesOutNoEntryOfOthers() {
    for (int i = 0; i < CatalogLimits.KEPT_AUDIT_ENTRIES; i++) {
      note(i % 20 == 0 ? "loud" : "quiet" + i % 20, Formats.FIFTH);
    }
    long before = entriesOfOthers();

    flood(Formats.FIFTH);

    assertThat(entriesOfOthers()).isEqualTo(before);
  }

  @Test
  void itGrowsNeitherPastItsBoundNorForAnEntryThatHasHadItsTime() {
    for (int i = 0; i < CatalogLimits.KEPT_AUDIT_ENTRIES; i++) {
      note("old" + i % 100, Formats.FIFTH);
    }
    now += CatalogLimits.AUDIT_MEMORY_MILLIS;
    note("new", Formats.FIFTH);
    assertThat(state.audit()).hasSize(CatalogLimits.KEPT_AUDIT_ENTRIES);

    for (int i = 0; i <= CatalogLimits.MAX_AUDIT_ENTRIES; i++) {
      note("new" + i % 100, Formats.FIFTH);
    }
    assertThat(state.audit()).hasSize(CatalogLimits.MAX_AUDIT_ENTRIES);
  }

  @Test
  void itKnowsWhatABusyNamespaceHasGivenUpThoughAnotherHasMore() {
    flood(Formats.FIFTH);
    Command first = note("second", Formats.FIFTH);
    while (state.hasMade(first.id())) {
      note("second", Formats.FIFTH);
    }
    assertThat(state.mayHaveForgotten(first, now)).isTrue();
  }

  private long entriesOfOthers() {
    return state.audit().stream().filter(entry -> !"loud".equals(entry.namespace())).count();
  }

  @Test
  void anOlderLogReplaysAsItWas() {
    note("quiet", Formats.SECOND);
    flood(Formats.SECOND);

    assertThat(state.audit()).allMatch(entry -> "loud".equals(entry.namespace()));
  }

  private void flood(int format) {
    for (int i = 0; i < CatalogLimits.KEPT_AUDIT_ENTRIES; i++) {
      note("loud", format);
    }
  }

  private Command note(String namespace, int format) {
    Command command = Command.of("ana", ++now, new Change.Note(namespace, "noted")).in(format);
    state = state.apply(command).state();
    return command;
  }
}
