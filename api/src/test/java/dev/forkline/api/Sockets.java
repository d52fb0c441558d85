package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;

/** For connections that a node may close at any time. */
final class Sockets {
  private Sockets() {}

  static void offer(Socket socket, String text) {
    try {
      socket.getOutputStream().write(text.getBytes(UTF_8));
    } catch (IOException cutOff) {
      // The next read says so too.
    }
  }

  /** Whether the node has hung up. What it has sent is skipped. */
  static boolean isCutOff(Socket socket) {
    try {
      socket.setSoTimeout(1);
      var _ = socket.getInputStream().readAllBytes();
      return true;
    } catch (SocketTimeoutException stillOpen) {
      return false;
    } catch (IOException reset) {
      return true;
    }
  }

  /** Whether the node has answered, or has hung up. */
  static boolean hasNews(Socket socket) {
    try {
      socket.setSoTimeout(1);
      var _ = socket.getInputStream().read();
      return true;
    } catch (SocketTimeoutException stillOpen) {
      return false;
    } catch (IOException reset) {
      return true;
    }
  }
}
