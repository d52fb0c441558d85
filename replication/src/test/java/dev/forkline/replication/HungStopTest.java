package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.disk.Marks;
import dev.forkline.replication.host.Hosts;
import dev.forkline.replication.host.LocalHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replica has failed, and cannot be stopped. Its node runs in a process of its own. */
@Execution(ExecutionMode.CONCURRENT)
class HungStopTest {
  enum Hang {
    IN_THE_MACHINE,
    IN_RATIS
  }

  @ParameterizedTest
  @EnumSource
  void theNodeExits(Hang hang, @TempDir Path root) throws Exception {
    Path output = root.resolve("output");
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-cp",
                System.getProperty("java.class.path"),
                Node.class.getName(),
                root.resolve("a").toString(),
                hang.name())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(node.waitFor(Duration.ofMinutes(3))).as("exited").isTrue();

      assertThat(output).content().contains("has not stopped in 1 s, so this node exits");
      assertThat(node.exitValue()).isEqualTo(70);
    } finally {
      node.destroyForcibly();
    }
  }

  static final class Node {
    private Node() {}

    static void main(String[] args) throws Exception {
      Ledger ledger = start(Path.of(args[0]));
      while (ledger.term < 0) {
        Thread.sleep(10);
      }
      if (Hang.valueOf(args[1]) == Hang.IN_RATIS) {
        var _ = ratisLogOf(ledger.log).readLock(); // Ratis closes it under the write lock.
      } else {
        hangInApply(ledger);
      }
      ledger.log.fail(new IOException("a write failed"));
      Thread.currentThread().join();
    }

    private static Ledger start(Path dir) throws IOException {
      Hosts.found(dir, Cluster.GROUP, List.of(new Member("a", "127.0.0.1:1")));
      var config =
          new HostConfig(
              "a",
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              dir,
              "token",
              () -> "test",
              null,
              Witnesses.NONE,
              () -> HostConfig.NEWEST_FORMAT,
              new HostConfig.Tuning(500, 1_000, 1 << 20, 1));
      var ledger = new CompletableFuture<Ledger>();
      var _ =
          new LocalHost(
              config,
              Marks.NONE,
              log -> {
                ledger.complete(new Ledger("a", log, new History(), dir.resolve("bulk")));
                return ledger.join();
              },
              network -> network);
      return ledger.join();
    }

    private static void hangInApply(Ledger ledger) {
      var applying = new Semaphore(0);
      ledger.beforeApply =
          () -> {
            applying.release();
            new Semaphore(0).acquireUninterruptibly();
          };
      var _ = ledger.log.append(ledger.term, new byte[1]);
      applying.acquireUninterruptibly();
    }

    private static RaftLogBase ratisLogOf(Log replica) throws ReflectiveOperationException {
      Object part = replica;
      for (String name : List.of("supervisor", "trustFilter", "engine", "division")) {
        var field = part.getClass().getDeclaredField(name);
        field.setAccessible(true);
        part = field.get(part);
      }
      return (RaftLogBase) ((RaftServer.Division) part).getRaftLog();
    }
  }
}
