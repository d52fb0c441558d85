package dev.forkline.cli.local;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Finds a busy port before a node trips over it. */
final class Ports {
  /** A node that was killed a moment ago may still hold its ports. */
  private static final int TRIES = 20;

  private Ports() {}

  static void awaitFree(List<Integer> ports) throws IOException {
    for (int port : ports) {
      for (int tries = 1; !isFree(port); tries++) {
        if (tries == TRIES) {
          throw new IOException(
              "Port %d is in use. Stop what uses it, or give a new cluster another --port."
                  .formatted(port));
        }
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }

  private static boolean isFree(int port) throws IOException {
    try (var _ = new ServerSocket(port, 1, InetAddress.getByName("127.0.0.1"))) {
      return true;
    } catch (BindException e) {
      return false;
    }
  }
}
