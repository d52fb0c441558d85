package dev.forkline.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.store.history.StoreSnapshots;
import dev.forkline.store.listing.Label;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Span;
import dev.forkline.store.listing.Summary;
import dev.forkline.store.rocks.Database;
import dev.forkline.store.rocks.Family;
import dev.forkline.store.rocks.Key;
import dev.forkline.store.rocks.RocksOptions;
import dev.forkline.store.tables.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabelListsTest extends StoreFixture {
  private static final Label CART = new Label("service", "cart");
  private static final Label PROD = new Label("env", "prod");

  private static Query query(
      String namespace,
      Set<Status> statuses,
      @Nullable String runbook,
      int limit,
      Label... labels) {
    return new Query(
        namespace, statuses, runbook, false, 0, Long.MAX_VALUE, null, limit, List.of(labels));
  }

  private static Facts labelled(String id, long startedAt, String service) {
    return new Facts(
        new WorkflowKey("default", id), "triage", startedAt, Map.of("service", service));
  }

  private List<String> idsOf(String service) {
    return store.list(query("default", Set.of(), null, 10, new Label("service", service))).stream()
        .map(row -> row.key().id())
        .toList();
  }

  @Test
  void everyFilterGivesWhatAPlainListHasPageByPageAlsoAfterARestart() throws IOException {
    var random = new Random(1);
    for (int i = 0; i < 600; i++) {
      var labels =
          Map.of(
              "service",
              random.nextInt(8) == 0 ? "cart" : "pay",
              "env",
              random.nextInt(4) == 0 ? "test" : "prod");
      var key = new WorkflowKey(random.nextBoolean() ? "a" : "ab", "w" + i);
      var facts =
          new Facts(
              key,
              random.nextBoolean() ? "x" : "y",
              random.nextInt(100),
              i % 9 == 0 ? null : labels);
      store.apply(facts.start());
      if (i % 100 == 1) {
        store.restore(snapshot("s" + i));
      }
      if (i % 5 > 0) {
        store.apply(facts.end(0, random.nextBoolean() ? Status.COMPLETED : Status.CANCELLED, 200));
      }
    }
    store.restore(snapshot("last"));
    List<Summary> all = store.list(Query.newest(Span.EVERYWHERE, 1_000));
    assertThat(all).filteredOn(row -> row.labels().size() == 2).hasSize(533);

    for (Query query :
        List.of(
            query("a", Set.of(), null, 7, CART),
            query("a", Set.of(), null, 3, PROD, CART),
            query("ab", Set.of(Status.COMPLETED), "x", 2, CART, PROD),
            query("ab", Set.of(Status.RUNNING), null, 5, PROD),
            query("a", Set.of(), "y", 5, PROD).between(20, 60),
            query(Span.EVERYWHERE, Set.of(), null, 4, CART, PROD))) {
      var listed = new ArrayList<Summary>();
      for (Span span = Span.of(query); listed.addAll(store.list(span, _ -> true, null)); ) {
        span = span.after(listed.getLast().key().namespace(), listed.getLast().cursor());
      }
      assertThat(listed).isNotEmpty().isEqualTo(Span.of(query).matching(all.stream(), _ -> true));
    }
  }

  @Test
  void valuesWithTheSameChecksumAreToldApart() {
    var seen = new HashMap<String, String>();
    var random = new Random(1);
    String one = null;
    String other = "";
    while (one == null) {
      other = Long.toHexString(random.nextLong());
      one = seen.put(Arrays.toString(Keys.labelled("service", other).bytes()), other);
    }
    labelled("one", 1, one).run(store, Json.NULL, 5);
    labelled("other", 2, other).run(store, Json.NULL, 5);

    assertThat(idsOf(one)).containsExactly("one");
    assertThat(idsOf(other)).containsExactly("other");
  }

  @Test
  void anIdThatIsUsedAgainHasOnlyItsNewLabels() {
    labelled("w", 1, "cart").run(store, Json.NULL, 5);
    labelled("w", 2 * DAY, "pay").run(store, Json.NULL, 2 * DAY);

    assertThat(idsOf("cart")).isEmpty();
    assertThat(idsOf("pay")).containsExactly("w");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theListsAndTheValuesGoWithTheHistoryByAgeOrByBudget(boolean overBudget) throws Exception {
    String value = "q7Zk2-mallory-Xw9";
    Json output = Facts.noise(new Random(1), overBudget ? 2 * (int) BUDGET_BYTES : 8);
    labelled("w", 1, value).run(store, output, HOUR);
    Path before = snapshot("before");
    assertThat(hasLists(before)).isTrue();
    assertThat(textOf(before)).contains(value);

    expireAt(overBudget ? 2 * HOUR : 8 * DAY);

    Path after = snapshot("after");
    assertThat(idsOf(value)).isEmpty();
    assertThat(hasLists(after)).isFalse();
    assertThat(textOf(after)).doesNotContain(value);
  }

  private static String textOf(Path snapshot) throws IOException {
    var text = new StringBuilder();
    try (var files = Files.list(snapshot)) {
      for (Path file : files.toList()) {
        text.append(Files.readString(file, ISO_8859_1));
      }
    }
    return text.toString();
  }

  private boolean hasLists(Path snapshot) throws Exception {
    Path copy = Files.createDirectory(directory.resolve(snapshot.getFileName() + "-copy"));
    StoreSnapshots.link(snapshot, copy);
    try (var engine = new RocksOptions(directory.resolve("library"));
        var database = new Database(engine, copy)) {
      return database.hasAny(new Key(Family.INDEX, 't'));
    }
  }
}
