package dev.forkline.faults.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;

/** A node's time of day, set from outside through libfaketime. Its monotonic clock stays true. */
record WallClock(Path file) {
  /** The loader fills in $LIB. */
  private static final String LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1";

  /** From the first call on, the node starts with this clock. It notices a change within 1 s. */
  void setOffBy(long seconds) {
    try {
      Path next = Files.writeString(Path.of(file + ".next"), "%+d\n".formatted(seconds));
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void mend() {
    if (Files.exists(file)) {
      setOffBy(0);
    }
  }

  Map<String, String> environment() {
    return !Files.exists(file)
        ? Map.of()
        : Map.of(
            "LD_PRELOAD", LIBRARY,
            "FAKETIME_TIMESTAMP_FILE", file.toString(),
            "FAKETIME_CACHE_DURATION", "1",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            // Left on, this makes a JVM's timed waits return at once.
            "FAKETIME_FORCE_MONOTONIC_FIX", "0");
  }
}
