package dev.forkline.e2e.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VirtualMachine;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Patience;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class DeafNodeTest {
  private static final int EXIT_SOFTWARE = 70;

  /** The others are paused or alone for longer than it took those two to exit. */
  @Test
  void onlyTheNodesWhoseOwnBeatStandsStillExit(@TempDir Path directory) throws Exception {
    try (var cluster = new LocalCluster(directory, 3, 3, "--shards", 3)) {
      cluster.up();
      Node coordinator = cluster.coordinators().get(2);
      Node worker = cluster.workers().get(2);
      List<Node> paused = List.of(cluster.coordinators().get(1), cluster.workers().get(1));
      List<Process> deaf =
          List.of(debug(coordinator, cluster.port() + 18), debug(worker, cluster.port() + 19));
      cluster.awaitReady();

      paused.forEach(node -> node.signal("STOP"));
      suspend(cluster.port() + 18, "pulse");
      suspend(cluster.port() + 19, "net-");
      for (Process process : deaf) {
        assertThat(process.waitFor(Patience.LIMIT)).as("it has exited").isTrue();
        assertThat(process.exitValue()).isEqualTo(EXIT_SOFTWARE);
      }
      paused.forEach(node -> node.signal("CONT"));

      assertThat(Files.readString(coordinator.log()))
          .contains("the pulse has not run for 30 s", "\"replication-accept\"");
      assertThat(Files.readString(worker.log()))
          .contains("the thread of worker " + worker.id() + " has not run for 30 s", "\"main\"");
      coordinator.start();
      worker.start();
      cluster.awaitReady();
      assertThat(cluster.nodes()).allMatch(Node::isRunning);
    }
  }

  private static Process debug(Node node, int port) {
    node.kill();
    String agent = "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:";
    return node.launch(Map.of("FORKLINE_JAVA_OPTS", agent + port));
  }

  private static void suspend(int port, String prefix) throws Exception {
    var connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(each -> each.name().equals("com.sun.jdi.SocketAttach"))
            .findFirst()
            .orElseThrow();
    var arguments = connector.defaultArguments();
    requireNonNull(arguments.get("hostname")).setValue("127.0.0.1");
    requireNonNull(arguments.get("port")).setValue("" + port);
    VirtualMachine jvm =
        Patience.await("the debugger's port")
            .ignoreExceptions()
            .until(() -> connector.attach(arguments), _ -> true);
    // The watchdog starts last, after the threads that it watches.
    Patience.await("the node has started").until(() -> !named(jvm, "watchdog").isEmpty());
    named(jvm, prefix).forEach(ThreadReference::suspend);
  }

  private static List<ThreadReference> named(VirtualMachine jvm, String prefix) {
    return jvm.allThreads().stream().filter(thread -> thread.name().startsWith(prefix)).toList();
  }
}
