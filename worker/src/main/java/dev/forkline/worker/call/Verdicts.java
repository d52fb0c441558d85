package dev.forkline.worker.call;

import static dev.forkline.runbook.tool.Outcome.APPLIED;
import static dev.forkline.runbook.tool.Outcome.FAILED;
import static dev.forkline.runbook.tool.Outcome.NOT_APPLIED;
import static dev.forkline.runbook.tool.Outcome.UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.tool.Replies;
import dev.forkline.worker.http.Ending;
import dev.forkline.worker.http.RetryAfter;
import dev.forkline.worker.secret.Keyring;

/** Says what an ending means for one call. No secret survives it. */
public record Verdicts(Tool tool, boolean write, Keyring keyring) {
  private static final int MAX_QUOTED_CHARS = 400;

  public Outcome of(Ending ending) {
    return switch (ending) {
      case Ending.TooLate() -> new Outcome.NotSent();
      case Ending.NoConnection(var why) ->
          new Outcome.NotApplied(
              "no connection to " + tool.url().getRawAuthority() + ": " + quote(why), 0, false);
      case Ending.Broken(var why) -> new Outcome.Unknown("the connection broke: " + quote(why), 0);
      case Ending.TimedOut() ->
          new Outcome.Unknown("no reply within " + tool.timeoutMillis() + " ms", 0);
      case Ending.Replied reply -> guarded(reply);
    };
  }

  /** Whether the tool's {@code outcome} expression has something to say about this reply. */
  public boolean isJudged(Ending.Replied reply) {
    return Replies.outcome(tool, reply.status(), reply.body()) != null;
  }

  /** The start of a text from the tool, fit for an error. */
  public String quote(String text) {
    String line = keyring.scrub(text).replaceAll("[\\p{Cc}\\s]+", " ").strip();
    return line.codePointCount(0, line.length()) <= MAX_QUOTED_CHARS
        ? line
        : line.substring(0, line.offsetByCodePoints(0, MAX_QUOTED_CHARS)) + "...";
  }

  /** A call with no outcome would stay open for ever, so even our own failure must give one. */
  private Outcome guarded(Ending.Replied reply) {
    try {
      return ofReply(reply, keyring.scrub(reply.body()));
    } catch (RuntimeException | StackOverflowError e) {
      return new Outcome.Unknown("the reply could not be read: " + e.getClass().getSimpleName(), 0);
    }
  }

  private Outcome ofReply(Ending.Replied reply, byte[] body) {
    var judged = Replies.outcome(tool, reply.status(), reply.body());
    if (judged != null && reply.tooLarge()) {
      String why = "the reply is too large for the tool's outcome expression to judge";
      return write ? new Outcome.Unknown(why, 0) : new Outcome.Rejected(why, false);
    }
    int status = reply.status();
    return switch (judged != null ? judged : byStatus(status)) {
      case APPLIED -> success(reply, body);
      case NOT_APPLIED ->
          new Outcome.NotApplied(
              describe(status, body),
              RetryAfter.millis(reply.headers()),
              status == 429 || status == 503);
      case FAILED -> new Outcome.Rejected(describe(status, body), status == 409);
      case UNKNOWN ->
          new Outcome.Unknown(describe(status, body), RetryAfter.millis(reply.headers()));
    };
  }

  private dev.forkline.runbook.tool.Outcome byStatus(int status) {
    if (write ? tool.notApplied(status) : status == 429) {
      return NOT_APPLIED;
    }
    if (status / 100 == 2) {
      return APPLIED;
    }
    // A write's redirect may be "see the result there", so it proves nothing.
    boolean refused = (status / 100 == 4 && status != 408) || (status / 100 == 3 && !write);
    return refused ? FAILED : UNKNOWN;
  }

  private Outcome success(Ending.Replied reply, byte[] body) {
    Evaluated output =
        reply.tooLarge()
            ? new Evaluated(
                null, "the reply is larger than " + (Limits.MAX_OUTPUT_BYTES >> 20) + " MiB")
            : Replies.output(tool, reply.status(), body);
    if (output.value() != null) {
      return new Outcome.Succeeded(output.value(), null);
    }
    String error = quote(String.valueOf(output.error()));
    return write ? new Outcome.Succeeded(Json.NULL, error) : new Outcome.Rejected(error, false);
  }

  private String describe(int status, byte[] body) {
    String said = quote(new String(body, UTF_8));
    return "HTTP "
        + status
        + (status / 100 == 3 ? " (redirects are not followed)" : "")
        + (said.isEmpty() ? "" : ": " + said);
  }
}
