package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.values.NullValue;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values for a shared key, in whose text no null may be written. Two incidents that both lack a
 * value are not one incident, but both would get the key {@code down/null}, and only one a page.
 */
public record KeyBindings(Bindings real) implements Bindings {
  static final String WHY =
      "a null would be written into the key, and all that lack this value would share it. Put something else in its place, as in x != null ? x : y";

  /** The functions that write a null as text. */
  private static final Set<String> WRITERS = Set.of("join", "format", "json.encode");

  /** The nodes whose values such a function gets. */
  static Set<Long> writtenIn(CelExpr tree) {
    return CelNavigableExpr.fromExpr(tree)
        .allNodes()
        .map(CelNavigableExpr::expr)
        .filter(node -> node.getKind() == Kind.CALL && WRITERS.contains(node.call().function()))
        .flatMap(node -> Stream.concat(node.call().target().stream(), node.call().args().stream()))
        .map(CelExpr::id)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** For a value of CEL's, or of JSON. */
  static boolean holdsNull(Object value) {
    return switch (value) {
      case NullValue _ -> true;
      case JsonNode node -> node.isNull() || node.valueStream().anyMatch(KeyBindings::holdsNull);
      case Collection<?> items -> items.stream().anyMatch(KeyBindings::holdsNull);
      case Map<?, ?> map -> holdsNull(map.values());
      case Optional<?> maybe -> maybe.filter(KeyBindings::holdsNull).isPresent();
      default -> false;
    };
  }

  @Override
  public JsonNode get(Variable variable) {
    return real.get(variable);
  }

  @Override
  public @Nullable JsonNode member(Variable variable, String key) {
    return real.member(variable, key);
  }

  @Override
  public JsonNode follow(AccessPath access) {
    return real.followForKey(access);
  }

  @Override
  public Dialect dialect() {
    return real.dialect();
  }

  @Override
  public boolean quotesMask(AccessPath access) {
    return real.quotesMask(access);
  }

  @Override
  public Budget budget() {
    return real.budget();
  }
}
