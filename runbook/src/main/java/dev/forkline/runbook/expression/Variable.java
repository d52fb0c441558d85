package dev.forkline.runbook.expression;

import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names that an expression can start from. Which are allowed depends on where it stands. */
public enum Variable {
  INPUT,
  STEPS,
  WORKFLOW,
  ITEM,
  INDEX,
  OUTPUT,
  FAILURE,
  ARGS,
  SECRETS,
  IDEMPOTENCY_KEY,
  JOB_ID,
  STATUS,
  HEADERS,
  BODY,
  FOUND,
  ROUNDS;

  /** The name as an expression spells it. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  static @Nullable Variable named(String word) {
    return Stream.of(values()).filter(each -> each.word().equals(word)).findAny().orElse(null);
  }
}
