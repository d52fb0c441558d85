package dev.forkline.worker.http;

import io.netty.handler.proxy.HttpProxyHandler.HttpProxyConnectException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a failure to connect shows of a proxy that was asked for a tunnel. */
enum TunnelRefusal {
  /** The proxy or the tool cannot be reached. The plain way would fare no better. */
  UNREACHED,
  /** It passes a body on as it comes, so it can send only a request without one again. */
  SQUID,
  /** Apache does too, and repeats no POST. */
  KEEPS_NO_BODY,
  /** Traffic Server does too, but repeats a GET or HEAD all the same. */
  REPEATS_ONLY_GETS,
  OTHER;

  static final String ADVICE =
      "the proxy gives no tunnel, and could deliver the write twice without one. Let it allow CONNECT to this port. ";

  /** Netty gives the status only in its message. */
  private static final Pattern TOOL_UNREACHED = Pattern.compile("status: 50[0234]\\b");

  static TunnelRefusal in(Throwable failure) {
    if (!(failure instanceof HttpProxyConnectException refusal) || refusal.headers() == null) {
      return OTHER;
    }
    if (TOOL_UNREACHED.matcher(String.valueOf(refusal.getMessage())).find()) {
      return UNREACHED;
    }
    return switch (refusal.headers().get("Server", "").split("/", 2)[0]) {
      case "Apache" -> KEEPS_NO_BODY;
      case "ATS" -> REPEATS_ONLY_GETS;
      default -> refusal.headers().contains("X-Squid-Error") ? SQUID : OTHER;
    };
  }

  /** The write in a form that this proxy delivers only once, or null if it has none. */
  @Nullable Order passedOnce(Order write) {
    if (this != SQUID && !write.isWriteThatAProxyMayRepeat()) {
      return write;
    }
    return switch (this) {
      case KEEPS_NO_BODY -> write.withSomeBody();
      // Squid refuses those if they have a body.
      case SQUID, REPEATS_ONLY_GETS ->
          write.request().method().matches("GET|HEAD") ? null : write.withSomeBody();
      case UNREACHED, OTHER -> null;
    };
  }
}
