package dev.forkline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Holds that release 0.1 stored, which name only the token that set them. */
class AdminAuthorityTest {
  private static final Level LEVEL = Level.namespace(Namespace.DEFAULT);

  private CatalogState state = CatalogState.initial();
  private long now;

  @Test
  void aTenantLiftsOnlyAHoldOfItsOwnNamespacesToken() {
    create("tenant", Namespace.DEFAULT);
    create("ops", null);
    apply("tenant", new Change.HoldWrites(LEVEL, ""));
    assertThat(objectionToReleaseBy("tenant")).isNull();

    for (String admin : new String[] {Token.ROOT, "ops"}) {
      apply(admin, new Change.HoldWrites(LEVEL, ""));
      assertThat(objectionToReleaseBy("tenant")).contains(admin);
      assertThat(objectionToReleaseBy("ops")).isNull();
    }
  }

  @Test
  void aTokenThatTakesARevokedNameDoesNotInheritItsHold() {
    create("ops", null);
    apply("ops", new Change.HoldWrites(LEVEL, ""));
    apply(Token.ROOT, new Change.RevokeToken("ops", null));
    assertThat(objectionToReleaseBy("ops")).isNotNull();
    create("ops", Namespace.DEFAULT);
    assertThat(objectionToReleaseBy("ops")).isNotNull();
  }

  private void create(String name, @Nullable String namespace) {
    apply(Token.ROOT, new Change.CreateToken(Token.hash(name), name, namespace, Role.ADMIN));
  }

  private void apply(String by, Change change) {
    state = state.apply(Command.of(by, ++now, change)).state();
  }

  private @Nullable String objectionToReleaseBy(String token) {
    return new AdminAuthority(state)
        .objection(Command.of(token, now, new Change.ReleaseWrites(LEVEL)));
  }
}
