package dev.forkline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.testkit.KnownBug;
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
  @KnownBug("KN18")
  void aFloodOfATrailThatIsFullPushesOutNoEntryOfOthers() {
    for (int i = 0; i < CatalogLimits.KEPT_AUDIT_ENTRIES; i++) {
      note(i % 20 == 0 ? "loud" : "quiet" + i % 20, Formats.FOURTH);
    }
    long before = entriesOfOthers();

    flood(Formats.FOURTH);

    assertThat(entriesOfOthers()).isEqualTo(before);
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
