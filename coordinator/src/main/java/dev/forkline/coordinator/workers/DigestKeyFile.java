package dev.forkline.coordinator.workers;

import dev.forkline.coordinator.process.ChecksummedFile;
import dev.forkline.core.worker.Downlink.DigestKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys of writes' digests that this node has had, so that a resend can still be compared once
 * the token that gave its key has gone. No log or backup holds them, and none reveals a token.
 */
final class DigestKeyFile {
  private static final Logger LOG = LoggerFactory.getLogger(DigestKeyFile.class);
  private static final long FORMER_KEYS = 4;

  private DigestKeyFile() {}

  /** These keys, followed by the former ones. Without the file, a resend can only be in doubt. */
  static DigestKeys add(Path file, DigestKeys current) {
    List<String> stored = read(file);
    var all =
        new DigestKeys(
            Stream.concat(current.keys().stream(), stored.stream())
                .distinct()
                .limit(current.keys().size() + FORMER_KEYS)
                .toList());
    try {
      if (!all.keys().equals(stored)) {
        ChecksummedFile.write(file, all);
      }
    } catch (IOException e) {
      LOG.warn("Cannot keep the keys of digests: {}", e.toString());
    }
    return all;
  }

  private static List<String> read(Path file) {
    try {
      DigestKeys stored = ChecksummedFile.read(file, DigestKeys.class);
      return stored == null ? List.of() : stored.keys();
    } catch (IOException e) {
      LOG.warn("Cannot read the former keys of digests: {}", e.toString());
      return List.of();
    }
  }
}
