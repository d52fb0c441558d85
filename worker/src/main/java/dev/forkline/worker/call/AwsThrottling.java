package dev.forkline.worker.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.call.ToolReply;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolCredentials;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** AWS says "too many requests" with a 400 or a 403, and an error code. */
final class AwsThrottling {
  private static final Set<String> CODES =
      Set.of(
          "BandwidthLimitExceeded",
          "EC2ThrottledException",
          "PriorRequestNotComplete",
          "ProvisionedThroughputExceededException",
          "RequestLimitExceeded",
          "RequestThrottled",
          "RequestThrottledException",
          "SlowDown",
          "ThrottledException",
          "Throttling",
          "ThrottlingException",
          "TooManyRequestsException");

  /** The code of a JSON or an XML error, less any namespace. */
  private static final Pattern IN_BODY =
      Pattern.compile("(?:\"(?:__type|[cC]ode)\"\\s*:\\s*\"|<Code>)(?:[\\w.]*#)?(\\w+)");

  private static final int MAX_ERROR_BYTES = 4096;

  private AwsThrottling() {}

  static boolean refuses(Tool tool, ToolReply reply) {
    if (reply.status() / 100 != 4
        || !(tool.endpoint().credentials() instanceof ToolCredentials.Aws)) {
      return false;
    }
    String header = reply.headers().apply("x-amzn-ErrorType");
    if (header != null) {
      return CODES.contains(header.replaceAll("^[\\w.]*#|:.*", ""));
    }
    byte[] body = reply.bytes();
    Matcher code =
        IN_BODY.matcher(new String(body, 0, Math.min(body.length, MAX_ERROR_BYTES), UTF_8));
    return code.find() && CODES.contains(code.group(1));
  }
}
