package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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

  @Test
  void andAsksItsProxyForEachAddressInTurn(@TempDir Path directory) throws IOException {
    Path hosts =
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 api.test\n127.0.0.3 api.test\n");
    try (var site = new Site(directory);
        var proxy = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      Path config = site.configure(443, "allow: []");
      Files.writeString(
          config, Files.readString(config).replace("http://127.0.0.1", "https://api.test"));
      site.launch(
          config,
          List.of("-Djdk.net.hosts.file=" + hosts),
          "https_proxy=127.0.0.1:" + proxy.getLocalPort());
      proxy.setSoTimeout(120_000);

      var asked = new ArrayList<String>();
      while (asked.size() < 20 && Set.copyOf(asked).size() < 3) {
        try (var dial = proxy.accept()) {
          asked.add(
              new BufferedReader(new InputStreamReader(dial.getInputStream(), UTF_8))
                  .readLine()
                  .split(" ", 3)[1]);
        }
      }

      assertThat(asked).startsWith("api.test:443").contains("127.0.0.2:443", "127.0.0.3:443");
    }
  }
}
