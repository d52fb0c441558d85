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
 */
final class Hello {
  private static final int MAGIC = 0x466b4c6e;
  private static final int NONCE_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private Hello() {}

  static byte[] write(Peer self, int neededFormat) throws IOException {
    var nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeInt(MAGIC);
    out.writeInt(neededFormat);
    out.write(nonce);
    out.writeUTF(self.id());
    out.writeUTF(self.role().name());
    out.writeUTF(self.zone());
    out.writeUTF(self.incarnation());
    out.writeInt(self.format());
    return bytes.toByteArray();
  }

  static Peer read(byte[] frame) throws IOException {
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
    return new Peer(
        in.readUTF(),
        Role.valueOf(in.readUTF()),
        in.readUTF(),
        in.readUTF(),
        in.available() > 0 ? in.readInt() : Formats.FIRST);
  }
}
