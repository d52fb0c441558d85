package dev.forkline.e2e.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Patience;
import dev.forkline.e2e.rig.Story;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** Fuzzes a cluster of its own. Afterwards, all its nodes must be alive and at work. */
abstract class NodeFuzz extends Story {
  final Mutator mutator = new Mutator();

  @AfterEach
  void theClusterGoesOn() {
    assertThat(cluster.nodes()).as("%s", mutator).allMatch(Node::isRunning);
    cluster.awaitReady();
    Stream.generate(() -> call(write())).limit(12).forEach(workflow -> workflow.ends("completed"));
  }

  /** Coordinator c0's API is at offset 0, its links at 1, and its replication at 2. */
  Socket connect(int offset) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port() + offset);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) Patience.LIMIT.toMillis());
    return socket;
  }

  /** Sends the bytes, and reads so many or until the node hangs up. A time-out is a failure. */
  static String exchange(Socket socket, byte[] bytes, int most) throws IOException {
    try {
      socket.getOutputStream().write(bytes);
      if (most == Integer.MAX_VALUE) {
        socket.shutdownOutput();
      }
      return new String(socket.getInputStream().readNBytes(most), UTF_8);
    } catch (SocketException reset) {
      return "";
    }
  }
}
