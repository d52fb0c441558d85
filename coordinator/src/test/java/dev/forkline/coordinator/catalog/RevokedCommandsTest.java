package dev.forkline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Commands that reach the metadata leader after their token has been revoked. */
class RevokedCommandsTest {
  private static final Change NEW_ADMIN =
      new Change.CreateToken(Token.hash("spare"), "spare", null, Role.ADMIN);

  private CatalogState state = CatalogState.initial();
  private long now;

  @Test
  void aPersonsCommandThatOutlastsItsGrantIsRefused() {
    CatalogState granted =
        CatalogState.initial()
            .apply(Command.of(Token.ROOT, 1, new Change.SetGrant("ops", null, Role.ADMIN)))
            .state();
    Token grant = granted.tokens().values().iterator().next();
    Command late = Command.of("ana@example.com", 2, new Change.PutNamespace("hers")).under(grant);
    assertThat(new AdminAuthority(granted).objection(late)).isNull();

    for (Role left : new Role[] {null, Role.READ, Role.DEPLOY}) {
      CatalogState after =
          granted.apply(Command.of(Token.ROOT, 3, new Change.SetGrant("ops", null, left))).state();
      assertThat(new AdminAuthority(after).objection(late)).contains("ana@example.com");
    }
  }

  @Test
  void itIsRefusedEvenOnceItsNameIsTakenAgain() {
    createOps();
    Command late = Command.of("ops", ++now, NEW_ADMIN);
    assertThat(objection(late)).isNull();

    apply(Token.ROOT, new Change.RevokeToken("ops", null));
    assertThat(objection(late)).contains("revoked");

    createOps();
    assertThat(objection(late)).contains("revoked");
    assertThat(objection(Command.of("ops", now, NEW_ADMIN))).isNull();
  }

  @Test
  void aTokenThatRevokedItselfMayHearSoAgainAndLeaveANote() {
    createOps();
    Command farewell = apply("ops", new Change.RevokeToken("ops", null));

    assertThat(objection(farewell)).isNull();
    assertThat(objection(Command.of("ops", now, new Change.Note(null, "cancelled")))).isNull();
  }

  private void createOps() {
    apply(Token.ROOT, new Change.CreateToken(Token.hash("ops" + now), "ops", null, Role.ADMIN));
  }

  private Command apply(String by, Change change) {
    Command command = Command.of(by, ++now, change);
    state = state.apply(command).state();
    return command;
  }

  private @Nullable String objection(Command command) {
    return new AdminAuthority(state).objection(command);
  }
}
