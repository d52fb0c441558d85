package dev.forkline.worker.http;

import dev.forkline.core.room.ByteBudget;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.ReadOnlyHttpHeaders;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The usual reply: a small, well-formed success that states its length, with all its head in one
 * read. It only ever accepts. All else goes to Netty's decoder, and a test holds the two together.
 */
final class CommonReply {
  private static final byte[] START = new AsciiString("HTTP/1.1 20").toByteArray();
  private static final int USUAL_HEAD_BYTES = 256;
  private static final int MAX_HEAD_BYTES = 2 << 10;

  private final HeadScan head;
  private final byte[] body;
  private int filled;

  private CommonReply(HeadScan head) {
    this.head = head;
    body = new byte[head.length];
  }

  /** Reads the head of one. Or else it returns null, and leaves the bytes unread. */
  static @Nullable CommonReply begin(ByteBuf bytes) {
    var head = new HeadScan(bytes, USUAL_HEAD_BYTES);
    if (!head.read()) {
      head = new HeadScan(bytes, MAX_HEAD_BYTES);
      if (!head.read()) {
        return null;
      }
    }
    bytes.skipBytes(head.at);
    return new CommonReply(head);
  }

  /** Returns whether it is now whole. */
  boolean fill(ByteBuf bytes) {
    int count = Math.min(bytes.readableBytes(), body.length - filled);
    bytes.readBytes(body, filled, count);
    filled += count;
    head.closes |= bytes.isReadable(); // What follows must not pass for the next reply.
    return filled == body.length;
  }

  int status() {
    return head.status;
  }

  HttpHeaders headers() {
    return new ReadOnlyHttpHeaders(false, head.fields.toArray(new CharSequence[0]));
  }

  byte[] body() {
    return body;
  }

  boolean keepsAlive() {
    return !head.closes;
  }

  private static final class HeadScan {
    private static final int MAX_LENGTH_DIGITS = 5;

    final byte[] text;
    final List<CharSequence> fields = new ArrayList<>();
    int at = START.length;
    int status;
    int length = -1;
    boolean closes;

    HeadScan(ByteBuf bytes, int most) {
      text = new byte[Math.min(most, bytes.readableBytes())];
      bytes.getBytes(bytes.readerIndex(), text);
    }

    boolean read() {
      if (next() < '0' || next() > '3' || !Arrays.equals(text, 0, at, START, 0, at)) {
        return false;
      }
      status = 200 + text[at++] - '0';
      if (!skip(' ')) {
        return false;
      }
      skipPrintable();
      while (skip('\r') && skip('\n')) {
        if (skip('\r')) {
          return skip('\n') && length >= 0 && length <= ByteBudget.SMALL_BYTES;
        } else if (!readField()) {
          return false;
        }
      }
      return false;
    }

    private boolean readField() {
      int from = at;
      while (isInName(next())) {
        at++;
      }
      var name = new AsciiString(text, from, at - from, false);
      if (name.isEmpty() || !skip(':')) {
        return false;
      }
      var _ = skip(' ');
      from = at;
      skipPrintable();
      var value = new AsciiString(text, from, at - from, false);
      fields.add(name);
      fields.add(value);
      return (at == from || (text[from] != ' ' && text[at - 1] != ' ')) && frames(name, value);
    }

    /** Whether the reply's end, and the connection's, are still plain with this field. */
    private boolean frames(AsciiString name, AsciiString value) {
      if (name.contentEqualsIgnoreCase(HttpHeaderNames.CONTENT_LENGTH)) {
        return length < 0 && readLength(value);
      }
      if (name.contentEqualsIgnoreCase(HttpHeaderNames.CONNECTION)) {
        closes |= value.contentEqualsIgnoreCase(HttpHeaderValues.CLOSE);
        return closes || value.contentEqualsIgnoreCase(HttpHeaderValues.KEEP_ALIVE);
      }
      return !name.contentEqualsIgnoreCase(HttpHeaderNames.TRANSFER_ENCODING);
    }

    private boolean readLength(AsciiString digits) {
      length = 0;
      for (int i = 0; i < digits.length(); i++) {
        int digit = digits.byteAt(i) - '0';
        if (digit < 0 || digit > 9 || i == MAX_LENGTH_DIGITS) {
          return false;
        }
        length = 10 * length + digit;
      }
      return !digits.isEmpty();
    }

    private void skipPrintable() {
      while (next() >= ' ' && next() <= '~') {
        at++;
      }
    }

    private boolean skip(char expected) {
      boolean found = next() == expected;
      at += found ? 1 : 0;
      return found;
    }

    private int next() {
      return at < text.length ? text[at] : -1;
    }

    private static boolean isInName(int c) {
      return (c >= 'a' && c <= 'z') || c == '-' || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9');
    }
  }
}
