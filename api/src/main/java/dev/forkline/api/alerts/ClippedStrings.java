package dev.forkline.api.alerts;

import dev.forkline.api.http.Upload;
import java.io.InputStream;

/**
 * JSON text in which every string that passes a length is cut off there. A parser holds a string
 * whole, and cannot go on after it has refused one.
 */
final class ClippedStrings extends InputStream {
  private final Upload body;
  private final int maxBytes;
  private boolean inString;
  private boolean afterBackslash;
  private int hexDigitsLeft;
  private int length;
  private boolean clipping;

  ClippedStrings(Upload body, int maxBytes) {
    this.body = body;
    this.maxBytes = maxBytes;
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int from, int most) {
    int end = from;
    while (end == from && most > 0) {
      int count = clipping ? body.readUncounted(into, from, most) : body.read(into, from, most);
      if (count < 0) {
        return -1;
      }
      for (int at = from; at < from + count; at++) {
        if (passes(into[at])) {
          into[end++] = into[at];
        }
      }
    }
    return end - from;
  }

  private boolean passes(byte next) {
    if (next == '"' && !afterBackslash) {
      inString = !inString;
      length = 0;
      clipping = false;
    } else if (inString) {
      boolean startsCharacter = !afterBackslash && hexDigitsLeft == 0 && (next & 0xC0) != 0x80;
      clipping = clipping || (++length > maxBytes && startsCharacter);
      hexDigitsLeft = afterBackslash && next == 'u' ? 4 : Math.max(0, hexDigitsLeft - 1);
      afterBackslash = next == '\\' && !afterBackslash;
    }
    return !clipping;
  }
}
