package dev.forkline.api.observe;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A W3C trace context. */
public record TraceParent(String traceId, long spanId, boolean sampled) {
  private static final Pattern FORM =
      Pattern.compile("00-(?!0{32})([0-9a-f]{32})-(?!0{16})([0-9a-f]{16})-([0-9a-f]{2})");

  /** Null for a malformed header, which the standard says to ignore. */
  static @Nullable TraceParent parse(@Nullable String header) {
    Matcher parts = header == null ? null : FORM.matcher(header);
    return parts == null || !parts.matches()
        ? null
        : new TraceParent(
            parts.group(1),
            HexFormat.fromHexDigitsToLong(parts.group(2)),
            (HexFormat.fromHexDigits(parts.group(3)) & 1) == 1);
  }

  /** The trace id in a header that {@link #toString} wrote. */
  public static String traceIdOf(String header) {
    return header.substring(3, 35);
  }

  @Override
  public String toString() {
    return "00-" + traceId + "-" + HexFormat.of().toHexDigits(spanId) + (sampled ? "-01" : "-00");
  }
}
