package dev.forkline.runbook.expression;

import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows selections past the ends of {@link AccessPath}es: through loops, bindings, and the lists
 * and objects that an expression builds. It only advises a person who must make up an output, so
 * what it cannot follow is left out, as is what an item may lack. No evaluation may rest on it.
 */
public final class Trails {
  /** The key that stands for each item of a list, or each member of an object. */
  public static final String EACH = "*";

  // Nested bindings can double the number of trails, or their length, at each level.
  private static final int MAX_TRAILS = 16;
  private static final int MAX_KEYS = 32;

  /**
   * A part of {@code steps} that a computed value holds.
   *
   * @param within the keys that lead from that value to the part
   */
  private record Trail(List<String> path, List<String> within) {
    Trail under(String key) {
      return new Trail(path, Stream.concat(Stream.of(key), within.stream()).toList());
    }

    @Nullable Trail select(String key) {
      if (within.isEmpty()) {
        return new Trail(Stream.concat(path.stream(), Stream.of(key)).toList(), within);
      }
      String next = within.getFirst();
      return next.equals(key) || next.equals(EACH) || key.equals(EACH)
          ? new Trail(path, within.subList(1, within.size()))
          : null;
    }
  }

  private final Set<List<String>> selected = new LinkedHashSet<>();
  private List<Trail> item = List.of();

  private final Variable root;

  private Trails(Variable root) {
    this.root = root;
  }

  /** The paths in {@code output} that these expressions select. */
  public static Set<List<String>> ofOutput(List<Expression> expressions) {
    var trails = new Trails(Variable.OUTPUT);
    expressions.forEach(trails::follow);
    return trails.selected;
  }

  /**
   * The paths in a variable that these expressions select.
   *
   * @param list the {@code for_each} that gives their {@code item}, if they have one
   */
  public static Set<List<String>> of(
      Variable variable, List<Expression> expressions, @Nullable Template list) {
    var trails = new Trails(variable);
    if (list != null) {
      trails.item = trails.select(trails.follow(list), EACH);
    }
    expressions.forEach(trails::follow);
    return trails.selected;
  }

  private List<Trail> follow(Template template) {
    return switch (template) {
      case Template.Literal _, Template.Text _ -> List.of();
      case Template.Value(var expression) -> follow(expression);
      case Template.Items(var items) -> under(EACH, any(items.stream().map(this::follow)));
      case Template.Members(var members) ->
          any(members.entrySet().stream().map(it -> under(it.getKey(), follow(it.getValue()))));
    };
  }

  private List<Trail> follow(Expression expression) {
    List<List<Trail>> slots = expression.accesses().stream().map(this::follow).toList();
    CelExpr tree = expression.tree();
    return tree == null ? slots.getFirst() : new Scope(slots, Map.of()).follow(tree);
  }

  private List<Trail> follow(AccessPath access) {
    List<Trail> value =
        access.variable() == root
            ? List.of(new Trail(List.of(), List.of()))
            : access.variable() == Variable.ITEM ? item : List.of();
    int left = access.hops().size();
    for (AccessPath.Hop hop : access.hops()) {
      boolean asks =
          hop.optional() || (--left == 0 && access.purpose() == AccessPath.Purpose.PRESENCE);
      if (asks && access.variable() == Variable.ITEM) {
        return List.of();
      }
      value = select(value, hop.key());
    }
    return value;
  }

  /** What the names of one place in an expression stand for. */
  private final class Scope {
    private final List<List<Trail>> slots;
    private final Map<String, List<Trail>> locals;

    Scope(List<List<Trail>> slots, Map<String, List<Trail>> locals) {
      this.slots = slots;
      this.locals = locals;
    }

    private Scope with(String name, List<Trail> value) {
      var inner = new HashMap<>(locals);
      inner.put(name, value);
      return new Scope(slots, inner);
    }

    List<Trail> follow(CelExpr node) {
      return switch (node.getKind()) {
        case IDENT -> named(node.ident().name());
        case SELECT -> {
          List<Trail> operand = follow(node.select().operand());
          yield node.select().testOnly() ? List.of() : select(operand, node.select().field());
        }
        case CALL -> call(node.call());
        case LIST -> under(EACH, any(node.list().elements().stream().map(this::follow)));
        case MAP -> any(node.map().entries().stream().map(this::entry));
        case COMPREHENSION -> loop(node.comprehension());
        case CONSTANT, STRUCT, NOT_SET -> List.of();
      };
    }

    private List<Trail> named(String name) {
      List<Trail> local = locals.get(name);
      if (local != null) {
        return local;
      }
      int slot = Hoisting.slot(name);
      return slot < 0 ? List.of() : slots.get(slot);
    }

    private List<Trail> entry(CelExpr.CelMap.Entry entry) {
      follow(entry.key());
      return under(keyOf(entry.key()), follow(entry.value()));
    }

    /** A binding is a loop too, over nothing, whose accumulator is the bound name. */
    private List<Trail> loop(CelExpr.CelComprehension loop) {
      List<Trail> each = select(follow(loop.iterRange()), EACH);
      List<Trail> first = follow(loop.accuInit());
      List<Trail> next =
          with(loop.accuVar(), first).with(loop.iterVar(), each).follow(loop.loopStep());
      return with(loop.accuVar(), any(Stream.of(first, next))).follow(loop.result());
    }

    private List<Trail> call(CelExpr.CelCall call) {
      List<List<Trail>> operands =
          Stream.concat(call.target().stream(), call.args().stream()).map(this::follow).toList();
      return switch (call.function()) {
        case "_[_]" -> select(operands.getFirst(), keyOf(call.args().getLast()));
        case "first", "last" -> select(operands.getFirst(), EACH);
        case "flatten" -> under(EACH, select(select(operands.getFirst(), EACH), EACH));
        case "_?_:_" -> any(operands.stream().skip(1));
        case "or", "orValue" -> any(operands.stream());
        case "_+_" -> moved(any(operands.stream()));
        case "distinct", "reverse", "slice", "@sortByAssociatedKeys" -> moved(operands.getFirst());
        case "dyn", "value", "optional.of", "optional.ofNonZeroValue" -> operands.getFirst();
        default -> List.of();
      };
    }
  }

  /** A key that is computed may be any. */
  private static String keyOf(CelExpr key) {
    CelConstant constant = key.constantOrDefault();
    return switch (constant.getKind()) {
      case STRING_VALUE -> constant.stringValue();
      case INT64_VALUE -> Long.toString(constant.int64Value());
      default -> EACH;
    };
  }

  private List<Trail> select(List<Trail> value, String key) {
    List<Trail> parts = bounded(value.stream().map(it -> it.select(key)).filter(Objects::nonNull));
    // To loop over a value, and select nothing of its items, reads just that value.
    if (!key.equals(EACH)) {
      parts.stream()
          .filter(it -> !it.path().isEmpty() && !it.path().getLast().equals(EACH))
          .forEach(it -> selected.add(it.path()));
    }
    return parts;
  }

  /** A list of the same items, each of which may be in any place. */
  private List<Trail> moved(List<Trail> list) {
    return under(EACH, select(list, EACH));
  }

  private static List<Trail> under(String key, List<Trail> value) {
    return bounded(value.stream().map(it -> it.under(key)));
  }

  private static List<Trail> any(Stream<List<Trail>> values) {
    // Each is followed, even once there are enough, since that notes what it selects.
    return bounded(values.toList().stream().flatMap(List::stream));
  }

  private static List<Trail> bounded(Stream<Trail> trails) {
    return trails
        .filter(it -> it.path().size() + it.within().size() <= MAX_KEYS)
        .distinct()
        .limit(MAX_TRAILS)
        .toList();
  }
}
