package dev.forkline.worker;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.FutureTask;

/** Passes one TLS connection on, and can leave out its server's goodbye, as a kill would. */
final class Relay implements AutoCloseable {
  /** TLS 1.3 hides a record's type, but only an alert is this short. */
  private static final int LONGEST_ALERT_BYTES = 35;

  /** Whether it waits for the client to close first. */
  volatile boolean staysOpen;

  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

  Relay(int serverPort, boolean dropsAlerts) throws IOException {
    Thread.startVirtualThread(new FutureTask<>(() -> pass(serverPort, dropsAlerts)));
  }

  int port() {
    return listener.getLocalPort();
  }

  private boolean pass(int serverPort, boolean dropsAlerts)
      throws IOException, InterruptedException {
    try (Socket client = listener.accept();
        var server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      Thread sending =
          Thread.startVirtualThread(
              new FutureTask<>(() -> client.getInputStream().transferTo(server.getOutputStream())));
      InputStream in = server.getInputStream();
      for (byte[] head = in.readNBytes(5); head.length == 5; head = in.readNBytes(5)) {
        byte[] record = in.readNBytes(ByteBuffer.wrap(head).getChar(3));
        boolean alert = head[0] == 23 && record.length <= LONGEST_ALERT_BYTES;
        if (!(alert && dropsAlerts)) {
          client.getOutputStream().write(head);
          client.getOutputStream().write(record);
        }
      }
      if (staysOpen) {
        sending.join();
      }
      client.shutdownOutput();
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
