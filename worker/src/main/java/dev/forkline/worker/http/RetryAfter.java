package dev.forkline.worker.http;

import dev.forkline.runbook.Limits;
import io.netty.handler.codec.DateFormatter;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads {@code Retry-After}, which is a number of seconds or a date. */
public final class RetryAfter {
  private static final Pattern SECONDS = Pattern.compile("[0-9]+(\\.[0-9]+)?");

  /** Any comma but that after a date's day of the week. */
  private static final Pattern BETWEEN_VALUES =
      Pattern.compile("(?i)(?<!mon|tue|wed|thu|fri|sat|sun|day),");

  /** Netty throws at more. */
  private static final int MAX_DATE_CHARS = 64;

  private RetryAfter() {}

  /** The longest, if a tool and its gateway give one each. 0 if there is none that can be read. */
  public static long millis(Function<String, @Nullable String> headers) {
    return BETWEEN_VALUES
        .splitAsStream(Objects.toString(headers.apply("Retry-After"), ""))
        .mapToLong(value -> millis(value.strip(), headers))
        .max()
        .orElse(0);
  }

  private static long millis(String value, Function<String, @Nullable String> headers) {
    long millis =
        SECONDS.matcher(value).matches()
            ? (long) Math.ceil(Double.parseDouble(value) * 1000)
            : until(value, headers);
    return Math.clamp(millis, 0, Limits.MAX_DURATION_MILLIS);
  }

  private static long until(String value, Function<String, @Nullable String> headers) {
    Instant then = date(value);
    if (then == null) {
      return 0;
    }
    // The date is on the tool's clock, so the tool's own idea of now is the better start.
    Instant toolNow = date(Objects.toString(headers.apply("Date"), ""));
    return Duration.between(toolNow != null ? toolNow : Instant.now(), then).toMillis();
  }

  private static @Nullable Instant date(String text) {
    var date = text.length() > MAX_DATE_CHARS ? null : DateFormatter.parseHttpDate(text);
    return date == null ? null : date.toInstant();
  }
}
