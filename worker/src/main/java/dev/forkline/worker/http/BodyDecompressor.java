package dev.forkline.worker.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;

/**
 * Decompresses one body, and accounts for every byte of it. The JDK's streams and Netty's decoders
 * both take some kinds of damage for a clean end, so that a part would pass for the whole.
 */
final class BodyDecompressor {
  // A gzip member's flags, from RFC 1952.
  private static final int HEADER_SUM = 2;
  private static final int EXTRA = 4;
  private static final int NAME = 8;
  private static final int COMMENT = 16;
  private static final int RESERVED = 0xE0;

  private final ByteBuffer coded;
  private final int maxBytes;
  private final ByteArrayOutputStream plain = new ByteArrayOutputStream();
  private final byte[] block = new byte[8 << 10];
  private final CRC32 sum = new CRC32();

  /** It stops a little past {@code maxBytes}. */
  BodyDecompressor(byte[] body, int maxBytes) {
    this.coded = ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN);
    this.maxBytes = maxBytes;
  }

  /** As gzip, or else as deflate. */
  void read(boolean gzip) throws IOException {
    try (var inflater = new Inflater(gzip || !hasZlibHeader(coded.array()))) {
      if (gzip) {
        readMembers(inflater);
      } else if (readStream(inflater) && !isAtItsEnd()) {
        throw new IOException("other bytes follow its end");
      }
    } catch (BufferUnderflowException e) {
      throw new IOException("it is cut off", e);
    } catch (DataFormatException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** What has been read, also after a failure. */
  byte[] plain() {
    return plain.toByteArray();
  }

  private void readMembers(Inflater inflater) throws IOException, DataFormatException {
    while (!isAtItsEnd()) {
      skipHeader();
      inflater.reset();
      sum.reset();
      if (!readStream(inflater)) {
        return;
      }
      if (coded.getInt() != (int) sum.getValue() || coded.getInt() != inflater.getBytesWritten()) {
        throw new IOException("its checksum is wrong");
      }
    }
  }

  /** Some servers add a line break, which is no part of any member. */
  private boolean isAtItsEnd() {
    String rest =
        new String(coded.array(), coded.position(), Math.min(3, coded.remaining()), US_ASCII);
    return rest.isEmpty() || (coded.position() > 0 && (rest.equals("\n") || rest.equals("\r\n")));
  }

  private void skipHeader() throws IOException {
    boolean first = coded.position() == 0;
    boolean known =
        coded.getChar() == GZIPInputStream.GZIP_MAGIC && coded.get() == Deflater.DEFLATED;
    int flags = known ? coded.get() : RESERVED;
    if ((flags & RESERVED) != 0) {
      throw new IOException(first ? "it is not in that format" : "other bytes follow its end");
    }
    skip(6);
    skip((flags & EXTRA) == 0 ? 0 : coded.getChar());
    for (int texts = Integer.bitCount(flags & (NAME | COMMENT)); texts > 0; ) {
      texts -= coded.get() == 0 ? 1 : 0;
    }
    skip((flags & HEADER_SUM) == 0 ? 0 : 2);
  }

  private void skip(int bytes) {
    coded.get(new byte[bytes]);
  }

  /** False if it grew too large before its end. */
  private boolean readStream(Inflater inflater) throws IOException, DataFormatException {
    inflater.setInput(coded);
    while (!inflater.finished() && plain.size() <= maxBytes) {
      int count = inflater.inflate(block);
      if (count == 0 && !inflater.finished()) {
        throw new IOException(
            inflater.needsDictionary() ? "it needs a dictionary" : "it is cut off");
      }
      sum.update(block, 0, count);
      plain.write(block, 0, count);
    }
    return plain.size() <= maxBytes;
  }

  /** "deflate" means zlib's format, but some servers send the bare stream. */
  private static boolean hasZlibHeader(byte[] body) {
    return body.length > 1
        && (body[0] & 0x0f) == 8
        && (((body[0] & 0xff) << 8) | (body[1] & 0xff)) % 31 == 0;
  }
}
