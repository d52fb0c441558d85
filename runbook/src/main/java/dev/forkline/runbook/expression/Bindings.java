package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The variables' values for one evaluation. A lookup may throw {@link ExpressionException}. */
@FunctionalInterface
public interface Bindings {
  JsonNode get(Variable variable);

  /**
   * One member of a variable that is dear or wrong to build whole. Null means: use {@link #get}.
   */
  default @Nullable JsonNode member(Variable variable, String key) {
    return null;
  }

  /** The value at the end of a path, or a missing node where a miss is allowed. */
  default JsonNode follow(AccessPath access) {
    return access.follow(this);
  }

  /** The same for a shared key, into which no text that is worked out on the way may put a null. */
  default JsonNode followForKey(AccessPath access) {
    return follow(access);
  }

  default Dialect dialect() {
    return Dialect.ORIGINAL;
  }

  /** Whether what this reads may be an error that quotes a reply from which a secret was taken. */
  default boolean quotesMask(AccessPath access) {
    return false;
  }

  /** Values that are all at hand. */
  static Bindings of(Dialect dialect, Function<Variable, JsonNode> values) {
    return new Bindings() {
      @Override
      public JsonNode get(Variable variable) {
        return values.apply(variable);
      }

      @Override
      public Dialect dialect() {
        return dialect;
      }
    };
  }

  /** Unless it is overridden, each expression has a budget of its own. */
  default Budget budget() {
    return new Budget();
  }
}
