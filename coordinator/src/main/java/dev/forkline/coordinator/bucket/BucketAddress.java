package dev.forkline.coordinator.bucket;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place in a bucket, such as {@code s3://backups/forkline/prod}.
 *
 * @param prefix empty, or ends with a slash
 */
public record BucketAddress(String bucket, String prefix) {
  public static final String SCHEME = "s3://";

  /** A key may have 1,024 bytes, and a backup's own part of it takes under 200. */
  private static final int MAX_CHARS = 512;

  private static final Pattern FORM =
      Pattern.compile(
          "s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/(?!\\.{1,2}(?:/|$))[\\w.=@+:-]+)*)/?");

  /**
   * @throws IllegalArgumentException whose message goes on after the address or the name of a field
   */
  public static BucketAddress parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (text.length() > MAX_CHARS || !parts.matches()) {
      throw new IllegalArgumentException(
          "must be like s3://bucket/prefix, in at most %d characters, with only letters, digits and _.=@+:- in each folder's name"
              .formatted(MAX_CHARS));
    }
    String path = Objects.toString(parts.group(2), "");
    return new BucketAddress(parts.group(1), path.isEmpty() ? "" : path.substring(1) + "/");
  }

  @Override
  public String toString() {
    String path = bucket + "/" + prefix;
    return SCHEME + path.substring(0, path.length() - 1);
  }
}
