package dev.forkline.e2e.node;

import static dev.forkline.e2e.rig.Terse.json;

import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Workflow;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class RemovedFounderTest {
  @Test
  void upEndsWellThoughItsFirstCoordinatorHasBeenRemoved(@TempDir Path directory) {
    try (var cluster = new LocalCluster(directory, 4, 1, "--shards", 1)) {
      cluster.up();
      Command.forkline("members", "remove", "c0", "--dir", directory).exits(0);
      cluster.down();

      cluster.up();

      var api = cluster.api(cluster.coordinators().getLast());
      api.put("/runbooks/r", json("{steps: [{id: 'a', wait: '1ms'}]}")).isCreated();
      var workflow = new Workflow(api, "w");
      api.put(workflow.path(), json("{runbook: 'r'}")).isCreated();
      workflow.ends("completed");
    }
  }
}
