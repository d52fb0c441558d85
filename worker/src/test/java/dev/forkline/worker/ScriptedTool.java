package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** A tool on a bare socket, so that it can break HTTP in any way. It records every request. */
final class ScriptedTool implements AutoCloseable {
  interface Script {
    void answer(Seen request) throws Exception;
  }

  record Seen(String line, Map<String, String> headers, String body, Socket socket) {
    void reply(int status, String body, String... headers) throws IOException {
      reply(status, body.getBytes(UTF_8), headers);
    }

    void reply(int status, byte[] body, String... headers) throws IOException {
      var head = new StringBuilder("HTTP/1.1 " + status + " X\r\n");
      for (String header : headers) {
        head.append(header).append("\r\n");
      }
      head.append("Content-Length: " + body.length + "\r\n\r\n");
      socket.getOutputStream().write(Bytes.concat(head.toString().getBytes(UTF_8), body));
    }

    void write(String raw) throws IOException {
      socket.getOutputStream().write(raw.getBytes(UTF_8));
    }
  }

  final List<Seen> seen = new CopyOnWriteArrayList<>();
  final List<Socket> connections = new CopyOnWriteArrayList<>();
  volatile Script script = request -> request.reply(200, "{}");
  volatile long handshakeDelayMillis;
  volatile int ignoredConnections;
  private final ServerSocket server;
  private final Thread accepting;

  ScriptedTool() throws IOException {
    this(new ServerSocket(0, 4_096, InetAddress.getLoopbackAddress()));
  }

  ScriptedTool(ServerSocket server) {
    this.server = server;
    accepting = Thread.startVirtualThread(this::accept);
  }

  static byte[] gzip(String plain) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(plain.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  int port() {
    return server.getLocalPort();
  }

  String url() {
    return "http://127.0.0.1:" + port() + "/tool";
  }

  @Override
  public void close() throws IOException {
    server.close();
    // The port takes connections for as long as a thread is inside accept.
    Uninterruptibles.joinUninterruptibly(accepting);
    for (Socket socket : connections) {
      socket.close();
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = server.accept();
        connections.add(socket);
        if (connections.size() > ignoredConnections) {
          Thread.startVirtualThread(() -> serve(socket));
        }
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      if (socket instanceof SSLSocket) {
        Thread.sleep(handshakeDelayMillis);
      }
      var in = new BufferedInputStream(socket.getInputStream());
      for (Seen request; (request = read(in, socket)) != null; ) {
        Script current = script; // A test may change it as soon as it sees the request.
        seen.add(request);
        current.answer(request);
      }
    } catch (Exception hungUp) {
      // Scripts and workers both close sockets on purpose.
    }
  }

  private static @Nullable Seen read(InputStream in, Socket socket) throws IOException {
    String first = line(in);
    var headers = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    for (String line = line(in); !line.isEmpty(); line = line(in)) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0], parts[1]);
    }
    byte[] body = in.readNBytes(Integer.parseInt(headers.getOrDefault("Content-Length", "0")));
    return first.isEmpty() ? null : new Seen(first, headers, new String(body, UTF_8), socket);
  }

  private static String line(InputStream in) throws IOException {
    var line = new StringBuilder();
    for (int c = in.read(); c >= 0 && c != '\n'; c = in.read()) {
      line.append((char) c);
    }
    return line.toString().strip();
  }
}
