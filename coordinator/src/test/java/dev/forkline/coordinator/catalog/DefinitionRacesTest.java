package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.DefinitionId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A change is judged by one node, and another's may be logged before it. */
class DefinitionRacesTest {
  private static final String NS = Namespace.DEFAULT;

  private CatalogState state = CatalogState.initial();

  @Test
  void aRouteIsStaleOnceItsRunbookHasChanged() {
    make(runbook("r", 1));
    Change judged = route();
    make(runbook("r", 2));

    assertStale(judged);
  }

  @Test
  void aRunbookIsStaleOnceARouteHasComeThatItWasNotJudgedWith() {
    make(runbook("r", 1));
    Change alone = runbook("r", 2);
    Change applied = apply(null, runbook("r", 2));
    make(route());

    assertStale(alone);
    assertStale(applied);
  }

  @Test
  void anOwnersApplyIsStaleOnlyOnceItsOwnDefinitionsHaveChanged() {
    Change judged = apply("cart", runbook("r", 1));
    make(apply("pay", runbook("theirs", 1)));
    make(judged);

    judged = apply("cart", runbook("r", 2));
    make(apply("cart", runbook("unseen", 1)));

    assertStale(judged);
  }

  @Test
  void routesAndOwnersOutlastTheDisk() {
    make(apply("cart", runbook("r", 1)));
    make(route());

    Namespace read = PackedNamespaces.unpack(PackedNamespaces.pack(in()));

    assertThat(read).isEqualTo(in());
    assertThat(read.ownerOf(DefinitionId.parse("runbook r"))).isEqualTo("cart");
    assertThat(new OpenNamespace(read).routes()).hasSize(1);
  }

  private static Change.PutRunbook runbook(String name, int text) {
    return new Change.PutRunbook(
        NS, name, Json.parse("[\"%s\",%d]".formatted(name, text)), Map.of());
  }

  private Change route() {
    String seen = requireNonNull(in().runbooks().get("r")).current().source().digest();
    Json source = Json.parse("{\"kind\":\"route\",\"name\":\"x\",\"runbook\":\"r\"}");
    var put = new Change.PutTrigger("route x", source, "r", seen, null);
    return new Change.Define(
        NS, List.of(), List.of(), in().basisOf(List.of(), List.of()), List.of(put), null, null);
  }

  private Change apply(@Nullable String owner, Change.PutRunbook put) {
    var ids = List.of(DefinitionId.of("runbook", put.name()));
    Claim claim = owner == null ? null : new Claim(owner, null, in().holdingsOf(owner, ids));
    return new Change.Define(
        NS, List.of(), List.of(put), in().basisOf(List.of(), List.of(put)), null, null, claim);
  }

  private Namespace in() {
    return requireNonNull(state.namespaces().get(NS));
  }

  private CatalogState.Applied attempt(Change change) {
    return state.apply(Command.of("ana", 0, change).in(Formats.NEWEST));
  }

  private void make(Change change) {
    CatalogState.Applied applied = attempt(change);
    assertThat(applied.verdict()).isInstanceOf(Verdict.Accepted.class);
    state = applied.state();
  }

  private void assertStale(Change change) {
    assertThat(attempt(change).verdict())
        .isInstanceOfSatisfying(
            Verdict.Refused.class, it -> assertThat(it.cause()).isEqualTo(Verdict.Cause.STALE));
  }
}
