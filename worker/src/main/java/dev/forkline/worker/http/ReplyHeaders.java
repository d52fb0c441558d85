package dev.forkline.worker.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderValues.CHUNKED;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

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

  private boolean isChunked() {
    return containsValue(TRANSFER_ENCODING, CHUNKED, true);
  }
}
