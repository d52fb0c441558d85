package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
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

  /** Unless it is overridden, each expression has a budget of its own. */
  default Budget budget() {
    return new Budget();
  }
}
