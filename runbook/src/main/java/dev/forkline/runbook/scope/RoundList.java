package dev.forkline.runbook.scope;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Trails;
import dev.forkline.runbook.json.Masks;
import dev.forkline.runbook.layout.Block;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rounds of a {@code repeat}: those before one of them, or all that ran. */
final class RoundList extends Formula {
  private final Block repeat;

  /** One for each round, or none if it has no {@code while}. Null if all are known to have run. */
  private final @Nullable List<RoundGuard> tests;

  private final int count;

  /** The round that its first part stands for. One with no part is listed as null. */
  private final int offset;

  /** If above 0, only the round at this place from the end is wanted. */
  private final int fromEnd;

  private RoundList(
      Block repeat,
      @Nullable List<RoundGuard> tests,
      int count,
      int offset,
      List<Formula> rounds,
      int fromEnd) {
    super(
        rounds,
        tests == null ? List.of() : tests.stream().limit(count).map(RoundGuard::test).toList());
    this.repeat = repeat;
    this.tests = tests;
    this.count = count;
    this.offset = offset;
    this.fromEnd = fromEnd;
  }

  static RoundList ofEarlier(Block repeat, List<Formula> rounds) {
    return new RoundList(repeat, null, rounds.size(), 0, List.copyOf(rounds), 0);
  }

  static RoundList ofAll(Block repeat, List<Formula> rounds, List<RoundGuard> tests) {
    return new RoundList(repeat, tests, rounds.size(), 0, List.copyOf(rounds), 0);
  }

  @Override
  public JsonNode valueIn(ScopeBindings bindings) {
    int ran = 0;
    while (ran < count && runsAfterTheEarlier(ran, bindings)) {
      ran++;
    }
    ArrayNode list = JsonNodeFactory.instance.arrayNode(ran);
    for (int round = 0; round < ran; round++) {
      boolean wanted =
          round >= offset
              && round < offset + parts.size()
              && (fromEnd == 0 || round == ran - fromEnd);
      list.add(wanted ? parts.get(round - offset).valueIn(bindings) : NullNode.getInstance());
    }
    return list;
  }

  /** What several paths select of one round. */
  private static final class Excerpt extends Formula {
    Excerpt(Formula round, List<AccessPath> paths, Selection.Effort effort) {
      super(
          paths.stream().map(path -> round.along(new Selection(path, effort))).toList(), List.of());
    }

    @Override
    public JsonNode valueIn(ScopeBindings bindings) {
      return parts.stream()
          .map(part -> part.valueIn(bindings))
          .reduce(JsonNodeFactory.instance.objectNode(), Excerpt::join);
    }

    /** Both are parts of one value. Only an object that a formula has built can lack any of it. */
    @SuppressWarnings("ReferenceEquality") // It only saves a walk.
    private static JsonNode join(JsonNode one, JsonNode other) {
      if (one == other || !one.isObject() || !Masks.keysOf(one).isEmpty()) {
        return one;
      }
      ObjectNode both = JsonNodeFactory.instance.objectNode();
      one.forEachEntry(both::set);
      other.forEachEntry(
          (key, part) -> both.set(key, one.has(key) ? join(one.get(key), part) : part));
      return both;
    }
  }

  private boolean runsAfterTheEarlier(int round, ScopeBindings bindings) {
    if (tests == null || bindings.workings().ignoresGuards) {
      return true;
    }
    if (bindings.unknownIsNull() && bindings.scope().view(repeat.lists.get(round).first) == null) {
      return false;
    }
    if (tests.isEmpty()) {
      return true;
    }
    Boolean shown = tests.get(round).isShownToRun(bindings.scope());
    return shown != null ? shown : holds(tests.get(round).test(), bindings);
  }

  @Override
  Formula narrowed(Selection route) {
    List<AccessPath> paths = route.ofEach();
    if (paths != null) {
      return !route.effort().covers(count * (1 + paths.size()))
          ? this
          : new RoundList(
              repeat,
              tests,
              count,
              0,
              parts.stream()
                  .<Formula>map(round -> new Excerpt(round, paths, route.effort()))
                  .toList(),
              0);
    }
    String key = route.key();
    Integer index = key == null ? null : Ints.tryParse(key);
    boolean each = Trails.EACH.equals(key);
    if ((each || tests != null) && !route.effort().covers(count)) {
      return this;
    }
    if (each || (index != null && index < 0 && tests != null)) {
      List<Formula> all = parts.stream().map(round -> round.along(route.rest())).toList();
      return new RoundList(repeat, tests, count, 0, all, index == null ? 0 : -index);
    }
    int round = index == null ? -1 : index < 0 ? count + index : index;
    if (round < 0 || round >= count) {
      return new RoundList(repeat, tests, route.wantsSize() ? count : 0, 0, List.of(), 0);
    }
    return new RoundList(
        repeat,
        tests,
        tests == null ? count : round + 1,
        round,
        List.of(parts.get(round).along(route.rest())),
        0);
  }
}
