package dev.forkline.e2e.integration;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Request;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class PoolInRegionsTest {
  @Test
  void aPoolsWorkersSpreadToARegionThatComesUp(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory)) {
      var site = new Site(machine);
      JsonNode pool = site.forkline("pool", "create", "site", "--json").exits(0).json();
      machine.write("pool-token", pool.path("token").asText());
      site.kill("c2");
      String connect = site.apis.stream().map(URI::toString).collect(joining("', '"));
      for (String id : List.of("p0", "p1")) {
        String config =
            "{id: %s, role: worker, token_file: pool-token, connect: ['%s']}"
                .formatted(id, connect);
        Path file = machine.write(id + ".yaml", config);
        machine.serve(machine.command(Machine.ROOT.resolve("bin/forkline"), "node", file));
      }
      machine.until("both are linked", () -> gateways(site).size() == 2);

      Files.writeString(site.directory.resolve("config/c2.yaml"), "region: west\n", APPEND);
      site.up();

      machine.until("one has moved", () -> gateways(site).contains("c2"));
      assertThat(gateways(site)).containsAnyOf("c0", "c1");
    }
  }

  private static List<String> gateways(Site site) throws InterruptedException {
    return site.cluster.send(Request.to("cluster")).path("pools").findValuesAsText("gateway");
  }
}
