package dev.forkline.runbook;

import org.jspecify.annotations.Nullable;

/** An evaluation's value, or why there is none. Exactly one of the two is present. */
public record Evaluated(@Nullable Json value, @Nullable String error) {
  public static Evaluated of(Json value) {
    return new Evaluated(value, null);
  }

  public static Evaluated failed(String error) {
    return new Evaluated(null, error);
  }
}
