package dev.forkline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LineWindowTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int LARGE_BYTES = 4 << 20;

  private record Returning(LineWindow.Receipt receipt, long at) {}

  private final LineWindow window = new LineWindow();

  @ParameterizedTest
  @CsvSource({"256, 20", "512, 600", "4000, 100", "1000000, 1"})
  void aLineIsKeptBusyWithUnderASecondOfBytesInItsQueue(int kilobits, int roundTripMillis) {
    long roundTrip = roundTripMillis * MILLISECOND;
    long byteNanos = 8 * MILLISECOND / kilobits;
    window.received(window.ask(-roundTrip), 0);
    var returning = new ArrayDeque<Returning>();
    long now = 0;
    long freeAt = 0;
    for (int left = LARGE_BYTES; left > 0; ) {
      int piece = Math.min(window.roomBytes(), OutgoingParcels.PIECE_BYTES);
      if (piece == 0) {
        now = returning.element().at();
        window.received(returning.remove().receipt(), now);
        continue;
      }
      left -= piece;
      freeAt = Math.max(freeAt, now) + piece * byteNanos;
      if (window.sent(piece, now)) {
        returning.add(new Returning(window.ask(now), freeAt + roundTrip));
      }
      assertThat(freeAt - now).isLessThan(1_000 * MILLISECOND + roundTrip);
    }

    assertThat(freeAt).isLessThan(LARGE_BYTES * byteNanos * 3 / 2);
  }

  @Test
  void aLineThatPassesNoReceiptIsNotHeldUp() {
    window.sent(LARGE_BYTES, 0);

    assertThat(window.roomBytes()).isPositive();
  }
}
