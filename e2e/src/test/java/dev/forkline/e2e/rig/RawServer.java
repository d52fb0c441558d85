package dev.forkline.e2e.rig;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Answers the head of each request with any bytes at all, on loopback, and never looks at its body.
 * Each character of a text is one byte.
 */
public final class RawServer implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 512, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final List<String> heads = new CopyOnWriteArrayList<>();

  /** {@code script} gets a request's first line and headers, and gives the whole reply. */
  public RawServer(UnaryOperator<String> script) throws IOException {
    Thread.startVirtualThread(() -> accept(script));
  }

  /** A reply that ends its connection, so that each request has one of its own. */
  public static String reply(int status, String body, String... headers) {
    return "HTTP/1.1 %d X\r\nConnection: close\r\nContent-Length: %d\r\n%s\r\n%s"
        .formatted(
            status,
            body.length(),
            headers.length == 0 ? "" : String.join("\r\n", headers) + "\r\n",
            body);
  }

  public String url() {
    return "http://127.0.0.1:" + server.getLocalPort();
  }

  public List<String> heads() {
    return List.copyOf(heads);
  }

  /**
   * The methods and targets that were asked for. Each counts once, since a read may be repeated.
   */
  public List<String> lines() {
    return heads.stream()
        .map(head -> head.substring(0, head.indexOf(" HTTP/")))
        .distinct()
        .toList();
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void accept(UnaryOperator<String> script) {
    try {
      while (true) {
        Socket socket = server.accept();
        sockets.add(socket);
        Thread.startVirtualThread(() -> serve(socket, script));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket socket, UnaryOperator<String> script) {
    try {
      String head =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1))
              .lines()
              .takeWhile(line -> !line.isEmpty())
              .collect(Collectors.joining("\n"));
      if (!head.isEmpty()) {
        heads.add(head);
        socket.getOutputStream().write(script.apply(head).getBytes(ISO_8859_1));
      }
    } catch (IOException | UncheckedIOException hungUp) {
      // Workers hang up on purpose.
    }
  }
}
