package dev.forkline.runbook.json;

import com.google.common.base.Utf8;
import dev.forkline.runbook.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/**
 * Recognises, in one pass that builds nothing, the JSON that nearly every reply is. It leaves to
 * the parser all that is wrong or rare: a very long number, or an escaped surrogate.
 */
final class CommonJson {
  enum Finding {
    COMPACT,
    SPACED,
    UNSURE
  }

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = ONES << 7;

  /** With an exponent of two digits, such a number is far inside a 64-bit fraction's range. */
  private static final int MAX_DIGITS = 100;

  private final byte[] text;
  private int at;
  private boolean spaced;
  private long bitsOfStrings;

  private CommonJson(byte[] text) {
    this.text = text;
  }

  static Finding in(byte[] text) {
    var scan = new CommonJson(text);
    if (!scan.value(0) || scan.nextToken() >= 0) {
      return Finding.UNSURE;
    }
    if ((scan.bitsOfStrings & HIGH_BITS) != 0 && !Utf8.isWellFormed(text)) {
      return Finding.UNSURE;
    }
    return scan.spaced ? Finding.SPACED : Finding.COMPACT;
  }

  private boolean value(int depth) {
    return switch (nextToken()) {
      case '"' -> string();
      case '{' -> container('}', depth + 1);
      case '[' -> container(']', depth + 1);
      case 't' -> word("true");
      case 'f' -> word("false");
      case 'n' -> word("null");
      default -> number();
    };
  }

  private boolean container(char closer, int depth) {
    at++;
    if (depth > Limits.MAX_JSON_DEPTH) {
      return false;
    }
    if (takeToken(closer)) {
      return true;
    }
    do {
      if ((closer == '}' && !(nextToken() == '"' && string() && takeToken(':'))) || !value(depth)) {
        return false;
      }
    } while (takeToken(','));
    return takeToken(closer);
  }

  private boolean string() {
    at++;
    while (true) {
      skipPlainBytes();
      int next = peek();
      at++;
      bitsOfStrings |= next;
      if (next == '"') {
        return true;
      }
      if (next < ' ' || (next == '\\' && !escape())) {
        return false;
      }
    }
  }

  /** Eight at a time, up to a quote, a backslash or a control character. */
  private void skipPlainBytes() {
    int end = at;
    long bits = 0;
    while (end <= text.length - Long.BYTES) {
      long word = (long) WORDS.get(text, end);
      bits |= word;
      long stops =
          below(word, ' ') | below(word ^ ('"' * ONES), 1) | below(word ^ ('\\' * ONES), 1);
      if (stops != 0) {
        end += Long.numberOfTrailingZeros(stops) / Byte.SIZE;
        break;
      }
      end += Long.BYTES;
    }
    at = end;
    bitsOfStrings |= bits;
  }

  /** Its lowest bit is in the first byte that is less than the bound. */
  private static long below(long word, int bound) {
    return (word - bound * ONES) & ~word & HIGH_BITS;
  }

  private boolean escape() {
    if (!take('u')) {
      int letter = peek();
      at++;
      return "\"\\/bfnrt".indexOf(letter) >= 0;
    }
    boolean isCommon = peek() != 'd' && peek() != 'D';
    for (int end = at + 4; at < end; at++) {
      isCommon &= HexFormat.isHexDigit(peek());
    }
    return isCommon;
  }

  private boolean number() {
    var _ = take('-');
    if (!(take('0') || digits(MAX_DIGITS)) || (take('.') && !digits(MAX_DIGITS))) {
      return false;
    }
    if (take('e') || take('E')) {
      var _ = take('+') || take('-');
      return digits(2);
    }
    return true;
  }

  private boolean digits(int most) {
    int start = at;
    while (at < text.length && text[at] >= '0' && text[at] <= '9') {
      at++;
    }
    return at > start && at - start <= most;
  }

  private boolean word(String word) {
    for (int i = 0; i < word.length(); i++) {
      if (!take(word.charAt(i))) {
        return false;
      }
    }
    return true;
  }

  private boolean takeToken(char wanted) {
    return nextToken() == wanted && take(wanted);
  }

  private boolean take(char wanted) {
    boolean found = peek() == wanted;
    at += found ? 1 : 0;
    return found;
  }

  private int nextToken() {
    int next = peek();
    while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
      spaced = true;
      at++;
      next = peek();
    }
    return next;
  }

  /** Negative at the end. */
  private int peek() {
    return at < text.length ? text[at] & 0xff : -1;
  }
}
