package dev.forkline.transport;

import dev.forkline.core.codec.Formats;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.security.SecureRandom;

/**
 * The first frame from each end: the format that it needs, a nonce, who it claims to be, and the
 * newest format that it reads.
 *
 * @param tokenHash of its {@link WorkerToken}; empty if it holds the cluster's token
 */
record Hello(Peer peer, String tokenHash) {
  private static final int MAGIC = 0x466b4c6e;
  private static final int NONCE_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  byte[] write(int neededFormat) throws IOException {
    var nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeInt(MAGIC);
    out.writeInt(neededFormat);
    out.write(nonce);
    out.writeUTF(peer.id());
    out.writeUTF(peer.role().name());
    out.writeUTF(peer.zone());
    out.writeUTF(peer.incarnation());
    out.writeInt(peer.format());
    out.writeUTF(tokenHash);
    out.writeUTF(peer.region());
    return bytes.toByteArray();
  }

  static Hello read(byte[] frame) throws IOException {
    var in = new DataInputStream(new ByteArrayInputStream(frame));
    if (frame.length < 2 * Integer.BYTES || in.readInt() != MAGIC) {
      throw new IOException("it does not speak Forkline's protocol");
    }
    int format = in.readInt();
    if (format > Formats.NEWEST) {
      throw new IOException(
          "it speaks format %d and this node format %d, so upgrade the older one"
              .formatted(format, Formats.NEWEST));
    }
    in.skipNBytes(NONCE_BYTES);
    var peer =
        new Peer(
            in.readUTF(),
            NodeRole.valueOf(in.readUTF()),
            in.readUTF(),
            in.readUTF(),
            in.available() > 0 ? in.readInt() : Formats.FIRST);
    String tokenHash = in.available() > 0 ? in.readUTF() : "";
    return new Hello(in.available() > 0 ? peer.inRegion(in.readUTF()) : peer, tokenHash);
  }
}
