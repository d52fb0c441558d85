package dev.forkline.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.transport.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AotCacheTest {
  @TempDir Path libraries;

  @BeforeEach
  void train() throws IOException {
    Files.writeString(libraries.resolve("forkline-core-1.jar"), "old");
    Files.writeString(libraries.resolve("netty-1.jar"), "old");
    var cache = new AotCache(libraries);
    Files.createDirectory(cache.directory());
    Files.createFile(cache.file(NodeRole.COORDINATOR));
  }

  @Test
  void aNodeUsesItsRolesCacheButNoMachineCodeInIt() {
    var cache = new AotCache(libraries);

    assertThat(cache.flags(NodeRole.COORDINATOR))
        .contains("-XX:AOTCache=" + cache.file(NodeRole.COORDINATOR), "-XX:-AOTAdapterCaching");
    assertThat(cache.flags(NodeRole.WORKER)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"forkline-core-1.jar, new", "netty-1.jar, longer", "netty-2.jar, old"})
  void noneIsUsedOnceAJarHasChangedThoughItsTimeHasNot(String name, String content)
      throws IOException {
    var time = Files.getLastModifiedTime(libraries.resolve("forkline-core-1.jar"));
    Files.setLastModifiedTime(Files.writeString(libraries.resolve(name), content), time);

    assertThat(new AotCache(libraries).flags(NodeRole.COORDINATOR)).isEmpty();
  }
}
