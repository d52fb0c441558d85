package dev.forkline.worker.http;

import io.airlift.compress.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.brotli.dec.BrotliInputStream;

/** Decodes the start of a body whose coding is not read, to see whether it is a gateway's page. */
final class BodyPreviews {
  static final List<String> CODINGS = List.of("br", "zstd");

  /** The largest block of zstd. */
  private static final int MAX_BYTES = 128 << 10;

  private BodyPreviews() {}

  /** Empty if nothing of it can be decoded. */
  static byte[] of(String coding, byte[] body) {
    var start = new byte[MAX_BYTES];
    try {
      return Arrays.copyOf(start, decode(coding, body, start));
    } catch (IOException | RuntimeException damagedOrLonger) {
      // Neither library says how far it got.
      int end = start.length;
      while (end > 0 && start[end - 1] == 0) {
        end--;
      }
      return Arrays.copyOf(start, end);
    }
  }

  private static int decode(String coding, byte[] body, byte[] start) throws IOException {
    if (coding.equals("zstd")) {
      // Its stream would take as much heap as the body asks for.
      return new ZstdDecompressor().decompress(body, 0, body.length, start, 0, start.length);
    }
    try (var in = new BrotliInputStream(new ByteArrayInputStream(body))) {
      return in.readNBytes(start, 0, start.length);
    }
  }
}
