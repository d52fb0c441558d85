package dev.forkline.e2e.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;

/** An HTTP proxy that reaches only the loopback ports that a test has given names to. */
final class LoopbackProxy implements AutoCloseable {
  final Map<String, Integer> ports = new ConcurrentHashMap<>();

  /** The first line and headers of each connection. */
  final List<String> heads = new CopyOnWriteArrayList<>();

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  LoopbackProxy() throws IOException {
    Thread.startVirtualThread(new FutureTask<>(this::accept));
  }

  int port() {
    return server.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private boolean accept() throws IOException {
    while (true) {
      Socket client = server.accept();
      Thread.startVirtualThread(new FutureTask<>(() -> serve(client)));
    }
  }

  private long serve(Socket client) throws IOException {
    try (client) {
      InputStream in = client.getInputStream();
      var head = new StringBuilder();
      for (int next; head.indexOf("\r\n\r\n") < 0 && (next = in.read()) >= 0; ) {
        head.append((char) next);
      }
      heads.add(head.toString());
      Integer port =
          ports.get(head.toString().replaceFirst("(?s)\\w+ (?:http://)?([\\w.]+).*", "$1"));
      if (port == null) {
        client
            .getOutputStream()
            .write("HTTP/1.1 403 No\r\nContent-Length: 0\r\n\r\n".getBytes(ISO_8859_1));
        return 0;
      }
      try (var tool = new Socket(InetAddress.getLoopbackAddress(), port)) {
        if (head.indexOf("CONNECT ") == 0) {
          client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(ISO_8859_1));
        } else {
          tool.getOutputStream().write(head.toString().getBytes(ISO_8859_1));
        }
        Thread.startVirtualThread(new FutureTask<>(() -> in.transferTo(tool.getOutputStream())));
        return tool.getInputStream().transferTo(client.getOutputStream());
      }
    }
  }
}
