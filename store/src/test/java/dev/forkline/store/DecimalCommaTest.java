package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.store.rocks.RocksOptions;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;

/** It needs Debian's {@code locales}. */
@Tag("long")
class DecimalCommaTest {
  @Test
  void aFractionReachesRocksDbInAGermanLocale(@TempDir Path directory) throws Exception {
    var locale =
        new ProcessBuilder("localedef", "-i", "de_DE", "-f", "UTF-8", directory + "/de_DE.UTF-8");
    assertThat(locale.start().waitFor()).isZero();
    var java =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                InTheLocale.class.getName(),
                directory.toString())
            .redirectErrorStream(true);
    java.environment().put("LOCPATH", directory.toString());
    java.environment().put("LC_ALL", "de_DE.UTF-8");

    assertThat(java.start().inputReader().lines()).contains("de 0.25");
  }

  static final class InTheLocale {
    private InTheLocale() {}

    static void main(String[] args) throws Exception {
      try (var _ = new RocksOptions(Path.of(args[0], "library"));
          var rocks = RocksDB.open(args[0] + "/data")) {
        rocks.setOptions(
            MutableColumnFamilyOptions.builder().setBlobGarbageCollectionAgeCutoff(0.25).build());
        double share = rocks.getOptions().blobGarbageCollectionAgeCutoff();
        System.out.println(System.getProperty("user.language") + " " + share);
      }
    }
  }
}
