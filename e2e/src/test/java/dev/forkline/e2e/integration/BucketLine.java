package dev.forkline.e2e.integration;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/** The way to a bucket on loopback. It counts what is sent, and can stall after so many bytes. */
final class BucketLine implements AutoCloseable {
  final AtomicLong sentBytes = new AtomicLong();
  private volatile long stallsAt = Long.MAX_VALUE;
  private final ServerSocket server = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());

  BucketLine(String endpoint) throws IOException {
    int port = URI.create(endpoint).getPort();
    Thread.startVirtualThread(new FutureTask<>(() -> accept(port)));
  }

  String endpoint() {
    return "http://127.0.0.1:" + server.getLocalPort();
  }

  void stallAfter(long bytes) {
    stallsAt = sentBytes.get() + bytes;
  }

  boolean isStalled() {
    return sentBytes.get() >= stallsAt;
  }

  /** What was held then arrives, however late. */
  void resume() {
    stallsAt = Long.MAX_VALUE;
  }

  @Override
  public void close() throws IOException {
    resume();
    server.close();
  }

  private boolean accept(int port) throws IOException {
    while (true) {
      Socket client = server.accept();
      Thread.startVirtualThread(new FutureTask<>(() -> serve(client, port)));
    }
  }

  private long serve(Socket client, int port) throws IOException {
    try (client;
        var bucket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      Thread.startVirtualThread(new FutureTask<>(() -> send(client, bucket)));
      return bucket.getInputStream().transferTo(client.getOutputStream());
    }
  }

  private boolean send(Socket client, Socket bucket) throws IOException, InterruptedException {
    byte[] bytes = new byte[16 << 10];
    for (int read; (read = client.getInputStream().read(bytes)) > 0; ) {
      while (isStalled()) {
        Thread.sleep(20);
      }
      sentBytes.addAndGet(read);
      bucket.getOutputStream().write(bytes, 0, read);
    }
    bucket.shutdownOutput();
    return true;
  }
}
