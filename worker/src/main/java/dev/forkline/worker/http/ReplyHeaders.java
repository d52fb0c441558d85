package dev.forkline.worker.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderValues.CHUNKED;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.regex.Pattern;

/** A reply's headers or trailers, which watch the decoder as it adds each line. */
final class ReplyHeaders extends DefaultHttpHeaders {
  /** What a line takes on the heap beside its text. */
  static final int BYTES_A_LINE = 128;

  static final HttpHeadersFactory FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new ReplyHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return newHeaders();
        }
      };

  private static final int MAX_LINES = 256;
  private static final Pattern CHUNK_SIZE = Pattern.compile("\\p{XDigit}++ *+[;\\r\\n]");

  private boolean hadLength;
  private boolean repeatsChunked;

  @Override
  public HttpHeaders add(CharSequence name, Object value) {
    if (size() == MAX_LINES) {
      throw new TooLongHttpHeaderException("it has more than " + MAX_LINES + " headers");
    }
    hadLength |= CONTENT_LENGTH.contentEqualsIgnoreCase(name);
    // A proxy has passed on its server's line beside its own, which the decoder would refuse.
    if (TRANSFER_ENCODING.contentEqualsIgnoreCase(name)
        && CHUNKED.contentEqualsIgnoreCase(value.toString())
        && isChunked()) {
      repeatsChunked = true;
      return this;
    }
    return super.add(name, value);
  }

  /** Whether chunks overrode another framing, of which the decoder leaves no trace. */
  boolean areFramedTwice() {
    return isChunked() && (hadLength || repeatsChunked);
  }

  /** If so, only the body can show whether it was chunked twice too. */
  static boolean repeatChunked(HttpHeaders headers) {
    return headers instanceof ReplyHeaders own && own.repeatsChunked;
  }

  static boolean isStillChunked(HttpHeaders headers, byte[] body) {
    return repeatChunked(headers)
        && CHUNK_SIZE
            .matcher(new String(body, 0, Math.min(body.length, 32), ISO_8859_1))
            .lookingAt();
  }

  private boolean isChunked() {
    return containsValue(TRANSFER_ENCODING, CHUNKED, true);
  }
}
