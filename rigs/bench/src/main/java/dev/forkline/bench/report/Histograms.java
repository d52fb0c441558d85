package dev.forkline.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Histograms as a report holds them, so that several generators' can be added. */
final class Histograms {
  private Histograms() {}

  static byte[] pack(Histogram histogram) {
    var packed = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return Arrays.copyOf(packed.array(), histogram.encodeIntoCompressedByteBuffer(packed));
  }

  static Histogram unpack(byte[] packed) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(packed), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a report's waits are damaged", e);
    }
  }
}
