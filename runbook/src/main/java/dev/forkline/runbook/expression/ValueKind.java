package dev.forkline.runbook.expression;

import com.google.common.primitives.UnsignedLong;
import dev.cel.common.values.CelByteString;
import dev.cel.common.values.NullValue;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The kinds of value by which CEL's functions choose what to do. */
public enum ValueKind {
  NUMBER,
  TEXT,
  TRUTH,
  NULL,
  LIST,
  MAP,
  TIME,
  DURATION,
  BYTES,
  OPTIONAL;

  /** Values on which no operator fails, if it takes this kind at all. */
  public List<Object> samples() {
    return switch (this) {
      case NUMBER -> List.of(1L, 1.0, UnsignedLong.ONE);
      case TEXT -> List.of("a");
      case TRUTH -> List.of(true);
      case NULL -> List.of(NullValue.NULL_VALUE);
      case LIST -> List.of(List.of());
      case MAP -> List.of(Map.of());
      case TIME -> List.of(Instant.EPOCH);
      case DURATION -> List.of(Duration.ZERO);
      case BYTES -> List.of(CelByteString.EMPTY);
      case OPTIONAL -> List.of(Optional.empty());
    };
  }

  public boolean includes(Object value) {
    return switch (this) {
      case NUMBER -> Numbers.isNumber(value);
      case LIST -> value instanceof Collection;
      case MAP -> value instanceof Map;
      default -> samples().getFirst().getClass().isInstance(value);
    };
  }
}
