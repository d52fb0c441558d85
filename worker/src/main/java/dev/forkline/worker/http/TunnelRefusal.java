package dev.forkline.worker.http;

import io.netty.handler.proxy.HttpProxyHandler.HttpProxyConnectException;
import java.util.regex.Pattern;

/** What a failure to connect shows of a proxy that was asked for a tunnel. */
enum TunnelRefusal {
  /** It tried, and could not reach the tool. The plain way would fare no better. */
  TOOL_UNREACHED,
  BY_SQUID,
  OTHER;

  /** Netty gives the status only in its message. */
  private static final Pattern UNREACHED = Pattern.compile("status: 50[0234]\\b");

  static TunnelRefusal in(Throwable failure) {
    if (!(failure instanceof HttpProxyConnectException refusal) || refusal.headers() == null) {
      return OTHER;
    }
    if (UNREACHED.matcher(String.valueOf(refusal.getMessage())).find()) {
      return TOOL_UNREACHED;
    }
    return refusal.headers().contains("X-Squid-Error") ? BY_SQUID : OTHER;
  }
}
