package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.backup.Manifest;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The tokens that a restore brings back, some of which may have been revoked since. */
class RestoredTokensTest {
  private static final Change RELEASE = new Change.ReleaseWrites(Level.CLUSTER);

  private CatalogState state = CatalogState.initial();

  @Test
  void theClusterIsReleasedOnlyOnceTheyAreKept() {
    create("old");
    restore();
    assertThat(isUsable("old")).isFalse();
    assertThat(apply(RELEASE)).isInstanceOf(Verdict.Refused.class);

    apply(new Change.KeepRestoredTokens());

    assertThat(isUsable("old")).isTrue();
    assertThat(apply(RELEASE)).isInstanceOf(Verdict.Accepted.class);
  }

  @Test
  void aDropSparesThoseMadeSinceTheRestore() {
    create("old");
    restore();
    create("new");
    assertThat(isUsable("new")).isTrue();

    apply(new Change.DropRestoredTokens());
    apply(new Change.KeepRestoredTokens());

    assertThat(state.tokens().values()).map(Token::name).containsExactly("new");
    assertThat(apply(RELEASE)).isInstanceOf(Verdict.Accepted.class);
  }

  @Test
  void grantsWaitLikeTokensUnlessTheyAreGivenAgain() {
    for (String group : List.of("left", "stayed")) {
      apply(new Change.SetGrant(group, null, Role.ADMIN));
    }
    restore();
    apply(new Change.SetGrant("stayed", null, Role.ADMIN));
    assertThat(state.tokenTable().awaitingKeeping())
        .map(Grant::of)
        .containsExactly(new Grant("left", null));
    assertThat(apply(RELEASE)).isInstanceOf(Verdict.Refused.class);

    apply(new Change.DropRestoredTokens());

    assertThat(state.tokens().values()).map(Grant::of).containsExactly(new Grant("stayed", null));
  }

  @Test
  void aDropAfterAKeepRevokesNothing() {
    create("old");
    restore();

    apply(new Change.KeepRestoredTokens());
    apply(new Change.DropRestoredTokens());

    assertThat(isUsable("old")).isTrue();
  }

  @Test
  void aBackupWithNoTokenLeavesNothingToDecide() {
    restore();

    assertThat(apply(RELEASE)).isInstanceOf(Verdict.Accepted.class);
  }

  private void create(String name) {
    apply(new Change.CreateToken(Token.hash(name), name, null, Role.ADMIN));
  }

  private void restore() {
    var backup = new Manifest(1, 0, "", Metadata.founding(cluster("old"), state));
    state = backup.restoredAs(cluster("new")).catalog();
  }

  private static Topology cluster(String id) {
    return Topology.found(id, 1, 1, List.of(new Contact("c0", "a", "c0:1", "c0:2")));
  }

  private boolean isUsable(String name) {
    return !requireNonNull(state.tokens().get(Token.hash(name))).awaitsKeeping();
  }

  private Verdict apply(Change change) {
    CatalogState.Applied applied = state.apply(Command.of(Token.ROOT, 2, change));
    state = applied.state();
    return applied.verdict();
  }
}
