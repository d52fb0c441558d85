package dev.forkline.faults;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** In a class of its own, so that it can run beside {@link ShortRunTest}. */
@Tag("long")
class SecondUpgradeTest {
  @Test
  void anUpgradeFromTheSecondReleaseUnderLoadBreaksNoPromise(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    ShortRunTest.passes(
        directory,
        "--seconds=90",
        "--upgrade-from=../target/servers/forkline-db653faf/bin/forkline");
  }
}
