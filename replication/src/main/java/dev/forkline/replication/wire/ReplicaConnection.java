package dev.forkline.replication.wire;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;

/**
 * A greeted connection, which carries one request and its reply at a time.
 *
 * @param format the newest that the other end may read
 */
record ReplicaConnection(
    SocketChannel channel, DataInputStream in, DataOutputStream out, int format) {
  private static final int READ_BYTES = 16 << 10;

  /** A usual round leaves in one system call, and this is the most that the JDK puts in one. */
  private static final int WRITE_BYTES = 128 << 10;

  static ReplicaConnection greet(
      SocketChannel channel, ReplicaHandshake credentials, String dialedId, boolean dialed)
      throws IOException {
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
    Socket socket = credentials.secure(channel.socket(), dialed);
    var in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), READ_BYTES));
    var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), WRITE_BYTES));
    return new ReplicaConnection(channel, in, out, credentials.greet(in, out, dialedId, dialed));
  }
}
