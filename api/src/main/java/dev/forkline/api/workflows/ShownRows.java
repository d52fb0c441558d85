package dev.forkline.api.workflows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.core.state.WorkflowKey;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the first part of a listing has shown, as checksums that travel in its cursor. A
 * workflow that comes to need a person after that part is then still shown by the second.
 */
final class ShownRows {
  /** As many as leave room in a URL. With more, the second part takes all to have been shown. */
  private static final int MOST = 500;

  private static final int DIGITS = 8;

  private final Set<String> sums = new LinkedHashSet<>();
  private final boolean known;

  ShownRows(@Nullable String cursor) {
    known = cursor == null || cursor.startsWith("s");
    if (cursor != null && known) {
      for (int at = 1; Character.digit(cursor.charAt(at), 16) >= 0; at += DIGITS) {
        sums.add(cursor.substring(at, at + DIGITS));
      }
    }
  }

  void add(WorkflowKey key) {
    sums.add(sum(key));
  }

  boolean lacks(WorkflowKey key) {
    return known && sums.size() <= MOST && !sums.contains(sum(key));
  }

  @Nullable String before(@Nullable String cursor) {
    return cursor != null && known && sums.size() <= MOST
        ? "s" + String.join("", sums) + cursor
        : cursor;
  }

  private static String sum(WorkflowKey key) {
    var checksum = new CRC32C();
    checksum.update(key.toString().getBytes(UTF_8));
    return "%08x".formatted(checksum.getValue());
  }
}
