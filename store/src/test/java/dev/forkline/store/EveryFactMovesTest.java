package dev.forkline.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.growth.Growth.GrowthStage;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Summary;
import dev.forkline.store.rocks.Family;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Makes up each kind of {@link Fact} with every component filled, and compares the raw rows after a
 * growth. So it fails for a new kind of fact, row or component until {@code Export} carries that,
 * both when it was there before the copy and when it comes meanwhile.
 */
class EveryFactMovesTest extends GrowthFixture {
  /** So many that some hash to the child, whatever is hashed. */
  private static final List<String> NAMES = IntStream.range(0, 16).mapToObj(i -> "n" + i).toList();

  /**
   * Every case has the first five, in its workflows. An act stays with the parent. The others are a
   * steward's own.
   */
  private static final Set<Class<?>> NOT_ALONE =
      Set.of(
          Fact.Started.class,
          Fact.StepCommitted.class,
          Fact.StepEncoded.class,
          Fact.ValueLogged.class,
          Fact.Advanced.class,
          Fact.Acted.class,
          Fact.RemitChanged.class,
          Fact.Emptied.class,
          Fact.WorkflowLeft.class,
          Fact.IdKept.class,
          Fact.ProgramKept.class,
          Fact.PostscriptsKept.class);

  /** Their values are of one store: addresses, and numbers of endings. */
  private static final Set<String> OWN_VALUES = Set.of("OPEN j", "OPEN m", "INDEX e", "INDEX i");

  static Stream<Arguments> cases() {
    return Stream.of(Fact.class.getPermittedSubclasses())
        .filter(kind -> !NOT_ALONE.contains(kind))
        .flatMap(kind -> Stream.of(Arguments.of(kind, false), Arguments.of(kind, true)));
  }

  @ParameterizedTest(name = "{0}, while copying: {1}")
  @MethodSource("cases")
  void theChildHasEachKindOfRowThatItsParentHad(Class<? extends Fact> kind, boolean whileCopying)
      throws Exception {
    NAMES.forEach(this::start);
    if (whileCopying) {
      reach(GrowthStage.COPYING);
    }
    NAMES.forEach(name -> log(kind, name));
    NAMES
        .subList(0, NAMES.size() / 2)
        .forEach(name -> commit(store, workflow(name).end(1, Status.COMPLETED, 5)));
    Map<String, String> before = rows(store, "parent");
    grow();
    Map<String, String> moved = rows(child, "child");

    assertThat(tables(moved)).as("the tables of Keys that have rows").containsAll(tables(before));
    moved.keySet().removeIf(key -> !tables(before).contains(table(key)));
    moved.forEach(
        (key, value) -> {
          if (table(key).equals("OPEN j")) {
            assertThat(value).as("the slots and pieces of %s", key).hasSameSizeAs(before.get(key));
          } else if (!OWN_VALUES.contains(table(key))) {
            assertThat(value).as(key).isEqualTo(before.get(key));
          }
        });
  }

  private static Facts workflow(String name) {
    return new Facts(new WorkflowKey(name, name), name, Samples.NUMBER);
  }

  private void start(String name) {
    var samples = new Samples(name);
    var facts =
        new ArrayList<Fact>(
            List.of(samples.of(Fact.ProgramLogged.class), samples.of(Fact.Started.class)));
    facts.addAll(workflow(name).step(0, Json.parse('"' + "x".repeat(40_000) + '"')).facts());
    commit(store, new Batch(facts));
  }

  /** With whatever a store needs before it, or beside it. */
  private void log(Class<? extends Fact> kind, String name) {
    var facts = new ArrayList<Fact>(List.of(new Samples(name).of(kind)));
    if (kind == Fact.WriteMoved.class || kind == Fact.WriteForgotten.class) {
      log(Fact.WriteChanged.class, name);
    } else if (kind == Fact.ItemsChanged.class) {
      facts.set(
          0,
          new Fact.ItemsChanged(
              workflow(name).key(), 1, 0, ((Fact.ItemsChanged) facts.getFirst()).added()));
      facts.addAll(workflow(name).enter(1, Phase.RUNNING).facts());
    }
    commit(store, new Batch(facts));
  }

  /** A write's move arrives as a part of the write. */
  private static List<String> tables(Map<String, String> rows) {
    return rows.keySet().stream()
        .map(EveryFactMovesTest::table)
        .distinct()
        .filter(it -> !it.equals("OPEN v"))
        .toList();
  }

  private static String table(String key) {
    return key.substring(0, key.indexOf(' ') + 2);
  }

  /** A list's row says where its own store has its labels. */
  private static String withLabelsForAddress(ShardStore of, byte[] stored) {
    Summary row = Codec.decode(stored, Summary.class);
    Summary listed = of.list(Query.newest(row.key().namespace(), 1)).getFirst();
    assertThat(listed.labels()).isNotEmpty();
    return row.withLabels(listed.labels()).toString();
  }

  private Map<String, String> rows(ShardStore of, String name)
      throws IOException, RocksDBException {
    Path snapshot = directory.resolve(name);
    of.snapshot(snapshot);
    var families =
        Stream.of(Family.values())
            .map(it -> new ColumnFamilyDescriptor(it.storedName.getBytes(ISO_8859_1)))
            .toList();
    var handles = new ArrayList<ColumnFamilyHandle>();
    var rows = new TreeMap<String, String>();
    try (RocksDB rocks = RocksDB.openReadOnly(snapshot.toString(), families, handles)) {
      for (Family family : Family.values()) {
        try (var handle = handles.removeFirst();
            var row = rocks.newIterator(handle)) {
          for (row.seekToFirst(); row.isValid(); row.next()) {
            rows.put(
                family + " " + new String(row.key(), ISO_8859_1),
                family == Family.INDEX && row.key()[0] == 's'
                    ? withLabelsForAddress(of, row.value())
                    : new String(row.value(), ISO_8859_1));
          }
        }
      }
    }
    return rows;
  }
}
