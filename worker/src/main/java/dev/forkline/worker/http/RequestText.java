package dev.forkline.worker.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.forkline.runbook.call.ToolRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A request as HTTP/1.1. Netty judges its characters, but its encoder needs many objects. */
record RequestText(byte[] head, byte[] body) {
  private static final int MAX_COPIED_BYTES = 16 << 10;

  /**
   * @param toProxy whether it is addressed to the origin's proxy
   * @throws IllegalArgumentException if it holds a character that HTTP does not allow there
   */
  static RequestText of(Order order, boolean toProxy) {
    ToolRequest request = order.request();
    Origin origin = order.origin();
    // Of names that differ only in case, the last counts, and ours follow a tool's.
    var headers = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    request.headers().forEach(headers::put);
    String login = toProxy ? requireNonNull(origin.proxy()).authorization() : null;
    if (login != null) {
      headers.put("Proxy-Authorization", login);
    }

    var head = new StringBuilder(384);
    String target = toProxy ? "http://" + origin.authority() + request.target() : request.target();
    if (!HttpUtil.isEncodingSafeStartLineToken(target)) {
      throw new IllegalArgumentException("a blank or a control character in the target");
    }
    head.append(request.method()).append(' ');
    head.append(new String(target.getBytes(UTF_8), ISO_8859_1)).append(" HTTP/1.1\r\n");
    byDefault(head, headers, "Host", origin.authority());
    byDefault(head, headers, "User-Agent", "forkline");
    byDefault(head, headers, "Accept-Encoding", "identity"); // Or a server may pick any coding.
    // A kept reply could be older than the workflow's last write, or be that to a guess. Other
    // writes are spared, since S3 would store the header with the object.
    boolean isGet = request.method().equals("GET");
    if (isGet || request.method().equals("HEAD") || !order.write()) {
      byDefault(head, headers, "Cache-Control", "no-cache, no-store");
    }
    int length = request.body().length;
    replace(head, headers, "Content-Length", length > 0 || !isGet ? String.valueOf(length) : null);
    replace(head, headers, "connection", order.sharesConnections() ? null : "close");
    headers.forEach((name, value) -> appendChecked(head, name, value));
    return new RequestText(head.append("\r\n").toString().getBytes(ISO_8859_1), request.body());
  }

  ByteBuf in(ByteBufAllocator buffers) {
    return body.length > MAX_COPIED_BYTES
        ? Unpooled.wrappedBuffer(head, body)
        : buffers.ioBuffer(head.length + body.length).writeBytes(head).writeBytes(body);
  }

  private static void byDefault(
      StringBuilder head, Map<String, String> given, String name, String value) {
    if (!given.containsKey(name)) {
      append(head, name, value);
    }
  }

  private static void replace(
      StringBuilder head, Map<String, String> given, String name, @Nullable String value) {
    if (value != null) {
      given.remove(name);
      append(head, name, value);
    }
  }

  private static void appendChecked(StringBuilder head, String name, String value) {
    if (name.isEmpty()
        || HttpHeaderValidationUtil.validateToken(name) >= 0
        || HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
      throw new IllegalArgumentException("a character that no header may hold");
    }
    append(head, name, value);
  }

  private static void append(StringBuilder head, String name, String value) {
    head.append(name).append(": ").append(value).append("\r\n");
  }
}
