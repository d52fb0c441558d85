package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.observe.Tracing;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.testkit.FreePorts;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node with an empty disk, which cannot know its cluster's format until it hears from it. */
class NewNodeTest {
  @Test
  void judgesNothingByTheFirstFormatsRules(@TempDir Path directory) throws IOException {
    int port = FreePorts.one();
    String config =
        """
        role: coordinator
        id: c3
        data: data
        api: %d
        listen: %d
        replication: %d
        coordinators: [%d]
        token: %s
        """
            .formatted(port, FreePorts.one(), FreePorts.one(), FreePorts.one(), Rig.ROOT_TOKEN);
    try (var _ =
        new ApiNode(
            NodeConfig.read(Files.writeString(directory.resolve("node.yaml"), config)),
            Coordinator::start,
            Tracing.RELAY,
            ApiLimits.Patience.DEFAULT,
            ApiLimits.Memory.DEFAULT)) {
      Client client =
          new Client("http://127.0.0.1:" + port, Rig.ROOT_TOKEN).under("/v1/namespaces/default");

      assertThat(client.put("/workflows/w/preparation", "{\"runbook\": \"triage\"}").detail(503))
          .contains("has not heard from the metadata group");
      assertThat(client.put("/hold", "{}").detail(503))
          .contains("has not heard from the metadata group");
    }
  }
}
