package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
@EnabledOnOs(OS.LINUX)
class PoolDiallingTest {
  @Test
  void aWorkerGetsPastAnAddressOfItsNameThatDoesNotAnswer(@TempDir Path directory)
      throws IOException {
    Path hosts =
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n127.0.0.1 localhost\n");
    try (var site = new Site(directory);
        var _ = new ServerSocket(Rig.shared().port, 1, InetAddress.ofLiteral("127.0.0.2"))) {
      Path config = site.configure(Rig.shared().port, "allow: []");
      Files.writeString(config, Files.readString(config).replace("127.0.0.1", "localhost"));

      site.startApart(config, List.of("-Djdk.net.hosts.file=" + hosts));

      assertThat(site.team.get("/pools/site").text()).contains("w0");
    }
  }
}
