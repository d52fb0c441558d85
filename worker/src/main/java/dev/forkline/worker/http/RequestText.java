package dev.forkline.worker.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.tool.ToolRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.util.Map;
import java.util.TreeMap;

/** Writes a request as HTTP/1.1, straight into the buffer that the socket takes. */
final class RequestText {
  private static final int MAX_COPIED_BYTES = 16 << 10;

  private final ToolRequest request;

  /** Of names that differ only in case, the last counts, as ours follow a tool's. */
  private final Map<String, String> given = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final StringBuilder head = new StringBuilder(384);

  private RequestText(ToolRequest request) {
    this.request = request;
    request.headers().forEach(given::put);
  }

  /**
   * @throws IllegalArgumentException if it holds a character that HTTP does not allow there
   */
  static ByteBuf of(ToolRequest request, Origin origin, boolean closes, ByteBufAllocator buffers) {
    byte[] head = new RequestText(request).head(origin, closes);
    byte[] body = request.body();
    return body.length > MAX_COPIED_BYTES
        ? Unpooled.wrappedBuffer(head, body)
        : buffers.ioBuffer(head.length + body.length).writeBytes(head).writeBytes(body);
  }

  private byte[] head(Origin origin, boolean closes) {
    Proxies.Proxy proxy = origin.tls() == null ? origin.proxy() : null;
    head.append(request.method()).append(' ');
    appendTarget(
        proxy == null ? request.target() : "http://" + origin.authority() + request.target());
    head.append(" HTTP/1.1\r\n");
    byDefault("Host", origin.authority());
    byDefault("User-Agent", "forkline");
    byDefault("Accept-Encoding", "identity"); // Without it, a server may pick any coding.
    String login = proxy == null ? null : proxy.authorization();
    given.forEach(
        (name, value) -> {
          boolean replaced =
              name.equalsIgnoreCase("Content-Length")
                  || (closes && name.equalsIgnoreCase("Connection"))
                  || (login != null && name.equalsIgnoreCase("Proxy-Authorization"));
          if (!replaced) {
            appendChecked(name, value);
          }
        });
    if (login != null) {
      append("Proxy-Authorization", login);
    }
    if (proxy != null) {
      // A reply from its cache could be older than the workflow's last write, or its last poll.
      byDefault("Cache-Control", "no-cache");
    }
    if (request.body().length > 0 || !request.method().equals("GET")) {
      head.append("Content-Length: ").append(request.body().length).append("\r\n");
    }
    if (closes) {
      append("connection", "close");
    }
    return head.append("\r\n").toString().getBytes(ISO_8859_1);
  }

  private void appendTarget(String target) {
    for (byte next : target.getBytes(UTF_8)) {
      if ((next >= 0 && next <= ' ') || next == 0x7f) {
        throw new IllegalArgumentException("a blank or a control character in the target");
      }
      head.append((char) (next & 0xff));
    }
  }

  private void byDefault(String name, String value) {
    if (!given.containsKey(name)) {
      append(name, value);
    }
  }

  private void appendChecked(String name, String value) {
    if (name.isEmpty()
        || HttpHeaderValidationUtil.validateToken(name) >= 0
        || HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
      throw new IllegalArgumentException("a character that no header may hold");
    }
    append(name, value);
  }

  private void append(String name, String value) {
    head.append(name).append(": ").append(value).append("\r\n");
  }
}
