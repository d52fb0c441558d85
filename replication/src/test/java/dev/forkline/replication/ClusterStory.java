package dev.forkline.replication;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Gives each test a cluster of its own. They mostly wait, so they run side by side. */
@Execution(ExecutionMode.CONCURRENT)
abstract class ClusterStory {
  @TempDir Path root;
  Cluster cluster;

  @BeforeEach
  void createCluster() {
    cluster = new Cluster(root);
  }

  @AfterEach
  void checkHistory() {
    cluster.close();
  }
}
