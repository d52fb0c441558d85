package dev.forkline.testkit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.stream.IntStream;

/**
 * Hands out loopback ports that stay a test's own, before its server starts and while it is down.
 *
 * <p>A port that the kernel picked would not: any outgoing connection may be given it next. So
 * these lie below the kernel's range. Test JVMs keep out of each other's ports by locking a byte of
 * a shared file for each one, until they exit.
 */
public final class FreePorts {
  /** Past 10080, to which browsers and Node.js refuse to connect. */
  private static final int FIRST = 10_100;

  private static final int END = 20_000;
  private static final FileChannel CLAIMS = openClaims();

  private static int next = FIRST;

  private FreePorts() {}

  public static int one() {
    return inARow(1);
  }

  /** Returns the first of them. */
  public static synchronized int inARow(int count) {
    while (next + count <= END) {
      int first = next;
      next += count;
      if (claim(first, count) && IntStream.range(first, next).allMatch(FreePorts::isFree)) {
        return first;
      }
    }
    throw new IllegalStateException("No ports are left below " + END);
  }

  private static boolean claim(int first, int count) {
    try {
      return CLAIMS.tryLock(first, count, false) != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It does not listen: a process that starts meanwhile would keep the listener for a moment. */
  static boolean isFree(int port) {
    try (var probe = new Socket()) {
      probe.setReuseAddress(true);
      probe.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static FileChannel openClaims() {
    String name = "forkline-test-ports-" + System.getProperty("user.name");
    try {
      return FileChannel.open(Path.of(System.getProperty("java.io.tmpdir"), name), CREATE, WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
