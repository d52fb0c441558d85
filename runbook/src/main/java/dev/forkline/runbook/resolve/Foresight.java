package dev.forkline.runbook.resolve;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Budget;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Hoisting;
import dev.forkline.runbook.expression.Language;
import dev.forkline.runbook.expression.PartRunner;
import dev.forkline.runbook.expression.ValueKind;
import dev.forkline.runbook.expression.Values;
import dev.forkline.runbook.expression.WorkCosts;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.resolve.Foreseen.Doomed;
import dev.forkline.runbook.resolve.Foreseen.Known;
import dev.forkline.runbook.resolve.Foreseen.Open;
import dev.forkline.runbook.resolve.Foreseen.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether one value makes an expression fail, whatever its unknown values turn out to be.
 *
 * <p>A part that reads only known values is run. Of any other it keeps the kinds of value that it
 * may give, and the members that it is known to have. A part that can give none is doomed. A part
 * that an unknown value may skip is taken to run, unless the alternative to it can use the value on
 * trial.
 */
final class Foresight {
  /** Values of which some are yet to come, and one is on trial. */
  interface Partial extends Bindings {
    boolean isKnown(AccessPath access);

    boolean isTried(AccessPath access);

    /** Whether a part that an unknown value may skip is taken not to run. */
    boolean wantsCertainty();

    /**
     * A list that rests on the value on trial, if it is read whole. An item that is yet to come is
     * a missing node or a gap, and an item's member a gap. Empty if there is no such item.
     */
    List<JsonNode> unfinishedList(AccessPath access);

    /** The keys of an object that is read whole and holds such a list. Otherwise empty. */
    List<String> unfinishedMembers(AccessPath access);
  }

  /**
   * What a sketch has in place of what is not known.
   *
   * @param between makes a text with a gap between each two of its known pieces
   */
  record Gaps(JsonNode whole, Function<List<String>, JsonNode> between) {}

  /** What the expression's place takes. */
  public enum Wanted {
    ANY,
    TRUTH,
    LIST
  }

  private final Expression expression;
  private final Partial values;
  private final Budget budget;
  private final CelExpr root;
  private final List<AccessPath> accesses;
  private final PartRunner runner;
  private final Map<Long, List<String>> namesBelow = new HashMap<>();

  /** It can be asked again when the values have changed. */
  Foresight(Expression expression, Partial values, Budget budget) {
    this.expression = expression;
    this.values = values;
    this.budget = budget;
    var hoisting = new Hoisting(Language.check(expression.source()), expression.lists());
    root = hoisting.rewritten().getExpr();
    accesses = hoisting.accesses();
    runner = new PartRunner(hoisting, values.dialect(), budget);
  }

  /** Null if it may succeed, or if it is too much work to tell. */
  public @Nullable ExpressionException sureFailure(Wanted wanted) {
    try {
      Foreseen whole = whole();
      Foreseen placed =
          switch (wanted) {
            case ANY -> whole;
            case TRUTH -> require(whole, "true or false", ValueKind.TRUTH, ValueKind.OPTIONAL);
            case LIST -> require(whole, "a list", ValueKind.LIST, ValueKind.OPTIONAL);
          };
      return placed instanceof Doomed(String cause) && !budget.isSpent()
          ? expression.failure(Expression.shorten(cause))
          : null;
    } catch (WorkRation.RanOut | StackOverflowError e) {
      return null;
    }
  }

  /** Its value, with a gap for each part that is not known. */
  public JsonNode sketch(Gaps gaps) {
    try {
      return OpenContainers.sketch(whole(), values.dialect(), gaps);
    } catch (ExpressionException | WorkRation.RanOut | StackOverflowError e) {
      return gaps.whole();
    }
  }

  /** Sketches of the items that its list is sure to have, and that rest on the value on trial. */
  public List<JsonNode> triedItems(Gaps gaps) {
    try {
      return OpenContainers.partsOf(whole(), ValueKind.LIST).stream()
          .filter(item -> item.isSure() && item.isTried())
          .map(item -> OpenContainers.sketch(item.value(), values.dialect(), gaps))
          .toList();
    } catch (ExpressionException | WorkRation.RanOut | StackOverflowError e) {
      return List.of();
    }
  }

  private Foreseen whole() {
    var slots = new HashMap<String, Foreseen>();
    for (String name : namesBelow(root)) {
      if (Hoisting.slot(name) >= 0) {
        slots.put(name, read(accesses.get(Hoisting.slot(name))));
      }
    }
    return visit(root, slots);
  }

  private Foreseen read(AccessPath access) {
    List<JsonNode> rows = budget.isSpent() ? List.of() : values.unfinishedList(access);
    if (!rows.isEmpty()) {
      Foreseen list =
          OpenContainers.of(
              ValueKind.LIST, rows.stream().map(this::row).map(Part::of).toList(), true);
      return access.isOptional()
          ? OpenContainers.of(ValueKind.OPTIONAL, List.of(Part.of(list)), true)
          : list;
    }
    List<String> members = budget.isSpent() ? List.of() : values.unfinishedMembers(access);
    if (!members.isEmpty()) {
      return OpenContainers.of(
          ValueKind.MAP,
          members.stream()
              .map(key -> Part.of(read(access.then(key))).under(new Known(key, false)))
              .toList(),
          false);
    }
    if (budget.isSpent() || !values.isKnown(access)) {
      return access.isOptional()
          ? Foreseen.anything()
          : new Open(EnumSet.complementOf(EnumSet.of(ValueKind.OPTIONAL)), false);
    }
    try {
      JsonNode end = budget.hold(budget.read(values.follow(access)));
      return new Known(Expression.operand(access, end), values.isTried(access));
    } catch (ExpressionException e) {
      return Foreseen.failing(e.getMessage(), values.isTried(access));
    }
  }

  private Foreseen row(JsonNode row) {
    if (row.valueStream().anyMatch(JsonNode::isPojo)) {
      return OpenContainers.of(
          ValueKind.MAP,
          row.propertyStream()
              .map(it -> Part.of(row(it.getValue())).under(new Known(it.getKey(), false)))
              .toList(),
          true);
    }
    return row.isMissingNode() || row.isPojo()
        ? Foreseen.anything()
        : new Known(Values.toCel(budget.hold(budget.read(row))), true);
  }

  private Foreseen visit(CelExpr node, Map<String, Foreseen> names) {
    if (node.getKind() == Kind.IDENT && names.containsKey(node.ident().name())) {
      return names.get(node.ident().name());
    }
    if (namesBelow(node).stream().noneMatch(name -> names.get(name) instanceof Open)) {
      return run(node, names);
    }
    return switch (node.getKind()) {
      case CALL -> call(node, names);
      case COMPREHENSION -> loop(node.comprehension(), names);
      case SELECT -> select(node.select(), names);
      case LIST -> list(node.list(), names);
      case MAP -> object(node.map().entries(), names);
      case CONSTANT, IDENT, STRUCT, NOT_SET -> Foreseen.anything();
    };
  }

  private List<String> namesBelow(CelExpr node) {
    return namesBelow.computeIfAbsent(
        node.id(),
        _ ->
            CelNavigableExpr.fromExpr(node)
                .allNodes()
                .filter(it -> it.getKind() == Kind.IDENT)
                .map(it -> it.expr().ident().name())
                .distinct()
                .toList());
  }

  private Foreseen run(CelExpr node, Map<String, Foreseen> names) {
    var read = new ArrayList<Foreseen>();
    try {
      Object value = runner.run(node, name -> valueOf(names.get(name), read));
      return new Known(value, isAnyTried(read));
    } catch (ExpressionException e) {
      return Foreseen.failing(e.getMessage(), isAnyTried(read));
    }
  }

  private static Optional<Object> valueOf(@Nullable Foreseen named, List<Foreseen> read) {
    if (named == null) {
      return Optional.empty();
    }
    read.add(named);
    if (named instanceof Doomed(String cause)) {
      throw new ExpressionException(cause);
    }
    return Optional.of(((Known) named).value());
  }

  private Foreseen select(CelExpr.CelSelect select, Map<String, Foreseen> names) {
    Foreseen from = visit(select.operand(), names);
    if (select.testOnly()) {
      return from instanceof Doomed ? from : new Open(Set.of(ValueKind.TRUTH), from.isTried());
    }
    Foreseen container = require(from, "an object", ValueKind.MAP, ValueKind.OPTIONAL);
    return container instanceof Doomed
        ? container
        : requireNonNullElse(
            OpenContainers.select(container, new Known(select.field(), false)),
            new Open(Foreseen.anything().kinds(), container.isTried()));
  }

  private Foreseen list(CelExpr.CelList list, Map<String, Foreseen> names) {
    return ofAll(
        list.elements(),
        names,
        all -> {
          var parts = new ArrayList<Part>();
          for (int i = 0; i < all.size(); i++) {
            parts.addAll(written(all.get(i), list.optionalIndices().contains(i)));
          }
          return OpenContainers.of(ValueKind.LIST, parts, isAnyTried(all));
        });
  }

  private Foreseen object(List<CelExpr.CelMap.Entry> entries, Map<String, Foreseen> names) {
    return ofAll(
        entries.stream().flatMap(it -> Stream.of(it.key(), it.value())).toList(),
        names,
        all -> {
          var parts = new ArrayList<Part>();
          for (int i = 0; i < entries.size(); i++) {
            for (Part part : written(all.get(2 * i + 1), entries.get(i).optionalEntry())) {
              parts.add(part.under(all.get(2 * i)));
            }
          }
          return OpenContainers.of(ValueKind.MAP, parts, isAnyTried(all));
        });
  }

  private static List<Part> written(Foreseen member, boolean isOptional) {
    return isOptional
        ? OpenContainers.partsOf(member, ValueKind.OPTIONAL)
        : List.of(Part.of(member));
  }

  /** For a node that fails if any of its parts does. */
  private Foreseen ofAll(
      List<CelExpr> parts, Map<String, Foreseen> names, Function<List<Foreseen>, Foreseen> whole) {
    List<Foreseen> all = parts.stream().map(part -> visit(part, names)).toList();
    return all.stream()
        .filter(Doomed.class::isInstance)
        .findFirst()
        .orElseGet(() -> whole.apply(all));
  }

  private Foreseen call(CelExpr node, Map<String, Foreseen> names) {
    String function = node.call().function();
    List<CelExpr> operands = PartRunner.operandsOf(node.call());
    return switch (function) {
      case "_&&_" -> logic(operands, names, false);
      case "_||_" -> logic(operands, names, true);
      case "_?_:_" -> choice(operands, names);
      case "or", "orValue" -> fallback(node, operands, names);
      default -> ofAll(operands, names, all -> apply(node, all));
    };
  }

  /** The alternative is not evaluated if there is a value. */
  private Foreseen fallback(CelExpr node, List<CelExpr> operands, Map<String, Foreseen> names) {
    Foreseen first = visit(operands.getFirst(), names);
    if (first instanceof Doomed) {
      return first;
    }
    List<Part> held = OpenContainers.partsOf(first, ValueKind.OPTIONAL);
    if (held.size() == 1 && held.getFirst().isSure()) {
      Foreseen value = held.getFirst().value();
      return node.call().function().equals("or") ? first : first.isTried() ? value.tried() : value;
    }
    Foreseen other = visit(operands.getLast(), names);
    other = held.isEmpty() ? other : skippable(other);
    return other instanceof Doomed ? other : apply(node, List.of(first, other));
  }

  private Foreseen apply(CelExpr node, List<Foreseen> operands) {
    String function = node.call().function();
    Foreseen sampled = SampledCall.of(function, operands, it -> runner.call(node, it));
    if (!(sampled instanceof Open)) {
      return sampled;
    }
    Foreseen moved = OpenContainers.call(function, operands);
    return moved != null ? moved : requireNonNullElse(OpenTexts.call(function, operands), sampled);
  }

  /** A side that gives {@code decisive} settles it, even if the other fails. */
  private Foreseen logic(List<CelExpr> operands, Map<String, Foreseen> names, boolean decisive) {
    var sides = new ArrayList<Foreseen>();
    for (CelExpr operand : operands) {
      Foreseen side = truth(visit(operand, names));
      if (side instanceof Known known && known.value().equals(decisive)) {
        return side;
      }
      sides.add(side);
    }
    boolean mayBeSaved =
        sides.stream()
            .anyMatch(
                side ->
                    side instanceof Open
                        && (values.wantsCertainty() || (decisive && side.isTried())));
    for (Foreseen side : sides) {
      if (side instanceof Doomed && !mayBeSaved) {
        return side;
      }
    }
    return sides.stream().allMatch(Known.class::isInstance)
        ? new Known(!decisive, isAnyTried(sides))
        : new Open(Set.of(ValueKind.TRUTH), isAnyTried(sides));
  }

  private Foreseen choice(List<CelExpr> operands, Map<String, Foreseen> names) {
    Foreseen condition = truth(visit(operands.getFirst(), names));
    if (condition instanceof Doomed) {
      return condition;
    }
    if (condition instanceof Known known) {
      return visit(operands.get(known.value().equals(true) ? 1 : 2), names);
    }
    Foreseen yes = visit(operands.get(1), names);
    Foreseen no = visit(operands.get(2), names);
    if (!(yes instanceof Doomed && no instanceof Doomed)) {
      yes = skippable(yes);
      no = skippable(no);
    }
    List<Foreseen> tried = Stream.of(yes, no).filter(Foreseen::isTried).toList();
    if (!tried.isEmpty() && tried.stream().allMatch(Doomed.class::isInstance)) {
      return tried.getFirst();
    }
    Foreseen either = OpenContainers.either(yes, no);
    return condition.isTried() ? either.tried() : either;
  }

  private Foreseen loop(CelExpr.CelComprehension loop, Map<String, Foreseen> outer) {
    Foreseen range =
        require(
            visit(loop.iterRange(), outer), "a list or an object", ValueKind.LIST, ValueKind.MAP);
    if (range instanceof Doomed) {
      return range;
    }
    var names = new HashMap<>(outer);
    Foreseen start = visit(loop.accuInit(), outer);
    names.put(loop.accuVar(), start);
    boolean isOfKeys = range.is(ValueKind.MAP);
    for (Part item : OpenContainers.partsOf(range, isOfKeys ? ValueKind.MAP : ValueKind.LIST)) {
      if (budget.isSpent()
          || (visit(loop.loopCondition(), names) instanceof Known goesOn
              && goesOn.value().equals(false))) {
        break;
      }
      Foreseen value =
          isOfKeys ? requireNonNullElse(item.key(), Foreseen.anything()) : item.value();
      names.put(loop.iterVar(), value);
      Foreseen next = item.isSure() ? visit(loop.loopStep(), names) : anyRounds(loop, names, start);
      names.put(
          loop.accuVar(),
          range.isTried() && (!item.isSure() || next.is(ValueKind.LIST)) ? next.tried() : next);
      budget.spendQuietly(WorkCosts.ELEMENT);
    }
    return visit(loop.result(), names);
  }

  /** What the loop has gathered after a round that runs any number of times. */
  private Foreseen anyRounds(
      CelExpr.CelComprehension loop, Map<String, Foreseen> outer, Foreseen start) {
    var names = new HashMap<>(outer);
    boolean gathersItems = start.is(ValueKind.LIST);
    Foreseen before = requireNonNull(names.get(loop.accuVar()));
    names.put(loop.accuVar(), gathersItems ? start : new Open(start.kinds(), false));
    Foreseen step = visit(loop.loopStep(), names);
    if (step instanceof Doomed) {
      // This item may be left out, so only what fails on every item counts.
      names.put(loop.iterVar(), Foreseen.anything());
      step = visit(loop.loopStep(), names);
    }
    step = skippable(step);
    if (before instanceof Doomed || step instanceof Doomed) {
      return before instanceof Doomed ? before : step;
    }
    return gathersItems
        ? OpenContainers.add(before, OpenContainers.someOf(step))
        : new Open(start.kinds(), before.isTried() || step.isTried());
  }

  private Foreseen skippable(Foreseen part) {
    return part instanceof Doomed && values.wantsCertainty() ? Foreseen.anything() : part;
  }

  private static Foreseen truth(Foreseen part) {
    return require(part, "true or false", ValueKind.TRUTH);
  }

  private static Foreseen require(Foreseen part, String words, ValueKind... kinds) {
    boolean mayFit =
        part instanceof Known known
            ? Stream.of(kinds).anyMatch(kind -> kind.includes(known.value()))
            : !Collections.disjoint(part.kinds(), List.of(kinds));
    return mayFit || part instanceof Doomed
        ? part
        : Foreseen.failing("it needs " + words + ", and cannot get that", part.isTried());
  }

  private static boolean isAnyTried(List<Foreseen> parts) {
    return parts.stream().anyMatch(Foreseen::isTried);
  }
}
