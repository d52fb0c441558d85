package dev.forkline.runbook.scope;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import dev.forkline.runbook.expression.Trails;
import dev.forkline.runbook.expression.Variable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A value that blocks make of steps' outputs, such as an included runbook's input or the list of
 * rounds. It is never stored. Whoever reads it works it out, so a reader depends on just the steps
 * that it would if it were written out. Immutable.
 */
public abstract class Formula {
  /** The steps whose outputs it needs. */
  public final BitSet reads = new BitSet(0);

  /** Those that it needs even if every block is taken to run. */
  final BitSet carries = new BitSet(0);

  /** Which of the workflow's own {@code input} and {@code workflow} it needs. */
  public final Set<Variable> given = EnumSet.noneOf(Variable.class);

  /** What its value is made of. */
  final List<Formula> parts;

  /** What says whether the blocks ran that those come from. */
  final List<Formula> guards;

  /** How many expressions deep its evaluation goes. */
  int depth;

  Formula(List<Formula> parts, List<Formula> guards) {
    this.parts = parts;
    this.guards = guards;
    parts.forEach(part -> carries.or(part.carries));
    for (Formula source : Iterables.concat(parts, guards)) {
      reads.or(source.reads);
      given.addAll(source.given);
      depth = Math.max(depth, source.depth);
    }
  }

  /** Throws an {@link dev.forkline.runbook.expression.ExpressionException} if it has none. */
  public abstract JsonNode valueIn(ScopeBindings bindings);

  /** One whose value is the same along this route, and may lack all else. */
  final Formula along(Selection route) {
    return route.isWhole() ? this : narrowed(route);
  }

  Formula narrowed(Selection route) {
    return this;
  }

  /** All that its evaluation may ask for directly. */
  public Iterable<Formula> sources() {
    return Iterables.concat(parts, guards);
  }

  /** Itself, and all that these links lead to. They can be too many in a row for a stack. */
  public final List<Formula> closure(Function<Formula, Iterable<Formula>> links) {
    var found = new ArrayList<>(List.of(this));
    var seen = new HashSet<>(found);
    for (int at = 0; at < found.size(); at++) {
      for (Formula next : links.apply(found.get(at))) {
        if (seen.add(next)) {
          found.add(next);
        }
      }
    }
    return found;
  }

  /** Those of a kind that its value is made of, at any depth. */
  public final <T extends Formula> Stream<T> madeOf(Class<T> kind) {
    return closure(it -> it.parts).stream().filter(kind::isInstance).map(kind::cast);
  }

  /** A guard that is null always holds. */
  public static boolean holds(@Nullable Formula guard, ScopeBindings bindings) {
    return guard == null || guard.valueIn(bindings).booleanValue();
  }

  /** A step's output, of which this much is read. */
  public static final class StepOutput extends Formula {
    public final int step;
    public final Selection read;

    StepOutput(int step, Selection read) {
      super(List.of(), List.of());
      this.step = step;
      this.read = read;
      reads.set(step);
      carries.set(step);
    }

    @Override
    public JsonNode valueIn(ScopeBindings bindings) {
      return bindings.view(step);
    }

    @Override
    Formula narrowed(Selection route) {
      return new StepOutput(step, route);
    }
  }

  /** An object. A member with no value is left out. */
  static final class Composite extends Formula {
    private final Map<String, Formula> members;
    private final boolean isWhole;

    Composite(Map<String, Formula> members) {
      this(members, true);
    }

    private Composite(Map<String, Formula> members, boolean isWhole) {
      super(List.copyOf(members.values()), List.of());
      this.members = members;
      this.isWhole = isWhole;
    }

    @Override
    public JsonNode valueIn(ScopeBindings bindings) {
      ObjectNode object = JsonNodeFactory.instance.objectNode();
      members.forEach(
          (name, member) -> {
            JsonNode value = member.valueIn(bindings);
            if (!value.isMissingNode()) {
              object.set(
                  name,
                  isWhole && member instanceof StepOutput ? bindings.budget().hold(value) : value);
            }
          });
      return object;
    }

    @Override
    Formula narrowed(Selection route) {
      if (route.wantsSize()) {
        return this;
      }
      var kept = new LinkedHashMap<String, Formula>();
      String key = route.key();
      if (key != null && members.containsKey(key)) {
        kept.put(key, requireNonNull(members.get(key)).along(route.rest()));
      } else if (Trails.EACH.equals(key)) {
        members.forEach((name, member) -> kept.put(name, member.along(route.rest())));
      }
      return new Composite(kept, false);
    }
  }

  /** Two guards. The second is not evaluated unless the first holds. */
  static final class Both extends Formula {
    private Both(Formula first, Formula second) {
      super(List.of(first, second), List.of());
    }

    static @Nullable Formula of(@Nullable Formula first, @Nullable Formula second) {
      return first == null ? second : second == null ? first : new Both(first, second);
    }

    @Override
    public JsonNode valueIn(ScopeBindings bindings) {
      return BooleanNode.valueOf(
          holds(parts.getFirst(), bindings) && holds(parts.getLast(), bindings));
    }
  }
}
