package dev.forkline.worker.mcp;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.call.ReplyReader;
import dev.forkline.runbook.json.Usage;
import dev.forkline.worker.auth.Signer;
import dev.forkline.worker.call.CallThreads;
import dev.forkline.worker.call.Verdicts;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.RequestEnding;
import dev.forkline.worker.http.RetryAfter;
import dev.forkline.worker.http.Sending;
import dev.forkline.worker.http.ValueRoom;
import io.modelcontextprotocol.client.McpSyncClient;
import io.modelcontextprotocol.json.TypeRef;
import io.modelcontextprotocol.spec.McpError;
import io.modelcontextprotocol.spec.McpSchema.CallToolRequest;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One call to an MCP tool, in a session of its own, so that no call meets an expired one. */
final class McpCall {
  /** Whatever a read's error says, these ask for other credentials, or for fewer calls. */
  private static final Set<Integer> FOR_THE_CALLER = Set.of(401, 403, 429);

  private static final Pattern LOST = Pattern.compile("(?i)session|not initiali[sz]ed");

  /** No leader gives a write longer to leave, so it would be reported as not sent for ever. */
  private static final long LONGEST_HANDSHAKE_MILLIS = 60_000;

  private final LongSupplier elapsedMillis;
  private final Verdicts verdicts;
  private final Consumer<Outcome> report;
  private final Session session;
  private final Sending sending;
  private final ReplyRoom room;
  private @Nullable Outcome reported;

  McpCall(Http http, Order order, Verdicts verdicts, Signer signer, Consumer<Outcome> report) {
    this.verdicts = verdicts;
    this.report = report;
    long began = http.now();
    this.elapsedMillis = () -> http.now() - began;
    this.sending = order.sending();
    this.room = order.room();
    this.session =
        new Session(http, order, signer, () -> report(verdicts.of(new RequestEnding.TimedOut())));
  }

  void make() {
    try (var client = session.client()) {
      Outcome outcome;
      try {
        outcome = call(client);
      } catch (RuntimeException | StackOverflowError e) {
        outcome = Verdicts.unreadable(e);
      } finally {
        session.dropResult();
      }
      if (verdicts.write() && outcome instanceof Outcome.Unknown) {
        session.abandon();
      }
      report(outcome);
    }
  }

  private Outcome call(McpSyncClient client) {
    if (!ValueRoom.fits(Usage.whole(), verdicts.args().bytes())) {
      return new Outcome.Rejected(ValueRoom.tooMany("the arguments have"), false);
    }
    try {
      encodeArguments();
      client.initialize();
      client.callTool(
          CallToolRequest.builder(verdicts.tool().mcpTool()).arguments(Map.of()).build());
    } catch (IOException | RuntimeException e) {
      if (session.result() == null) {
        return CallThreads.offTheCarrier(
            room, () -> session.called() ? ofFailedCall(e) : ofFailedHandshake(e));
      }
    }
    Map<?, ?> result = session.result();
    return result == null
        ? new Outcome.Unknown("MCP: the result has no content", 0)
        : CallThreads.offTheCarrier(room, () -> new McpResults(verdicts).of(result));
  }

  private void encodeArguments() throws IOException {
    try (var _ = ValueRoom.take(verdicts.args().size(), room)) {
      Map<String, Object> arguments =
          McpJson.MAPPER.readValue(verdicts.args().bytes(), new TypeRef<>() {});
      session.callWith(
          CallToolRequest.builder(verdicts.tool().mcpTool()).arguments(arguments).build(),
          verdicts.args());
    }
  }

  private synchronized void report(Outcome outcome) {
    if (reported == null) {
      reported = outcome;
      boolean late =
          sending.isOverdue() && !outcome.equals(verdicts.of(new RequestEnding.TimedOut()));
      report.accept(late ? Verdicts.afterTimeOut(outcome) : outcome);
    } else if (!outcome.equals(reported)) {
      report.accept(Verdicts.afterTimeOut(outcome));
    }
  }

  private Outcome ofFailedCall(Exception cause) {
    return switch (session.failure()) {
      case null -> ofError(cause);
      // Unlike a plain tool's reply, this one may carry an error, whatever its status.
      case RequestEnding.Replied reply
          when reply.tooLarge() && (verdicts.write() || reply.isSuccess()) ->
          verdicts.write()
              ? new Outcome.Unknown("the reply is too large to read", 0)
              : new Outcome.Rejected(ReplyReader.tooLarge(Limits.MAX_OUTPUT_BYTES), false);
      case RequestEnding.Replied reply when verdicts.write() ? isLost(reply) : seemsLost(reply) ->
          new Outcome.NotApplied(
              "the MCP server lost the session before the call" + quoted(reply), 0, false);
      case RequestEnding.Replied reply -> verdicts.ofCarrier(reply);
      case RequestEnding.TooLate _ when elapsedMillis.getAsLong() > LONGEST_HANDSHAKE_MILLIS ->
          new Outcome.NotApplied("the MCP handshake took over a minute", 0, false);
      case RequestEnding ending -> verdicts.of(ending);
    };
  }

  /**
   * Servers pass on an error from inside a tool with any code, and under any status. So none proves
   * that a write did nothing.
   */
  private Outcome ofError(Exception cause) {
    RequestEnding.Replied under = session.answeredUnder();
    if (!verdicts.write() && under != null && FOR_THE_CALLER.contains(under.status())) {
      return verdicts.ofCarrier(under);
    }
    if (!verdicts.write()
        && cause instanceof McpError error
        && McpResults.REFUSALS.contains(error.getJsonRpcError().code())) {
      return new Outcome.Rejected(describe(cause), false);
    }
    return new Outcome.Unknown(
        describe(cause), under == null ? 0 : RetryAfter.millis(under::header));
  }

  /** MCP gives a 404 this meaning, but only for a request that names a session. */
  private boolean isLost(RequestEnding.Replied reply) {
    return session.hasId() && reply.status() == 404;
  }

  /**
   * Many servers say it in words, with a 400. But a tool that has acted may use the same words, so
   * they count only where another try does no harm.
   */
  private boolean seemsLost(RequestEnding.Replied reply) {
    return isLost(reply)
        || (session.hasId() && reply.status() == 400 && LOST.matcher(quoted(reply)).find());
  }

  private String quoted(RequestEnding.Replied reply) {
    String said = verdicts.said(verdicts.read(reply));
    return said.isEmpty() ? "" : ": " + said;
  }

  /** The tool has not been called, so the outcome is never unknown. */
  private Outcome ofFailedHandshake(Exception cause) {
    return switch (session.failure()) {
      case null -> new Outcome.NotApplied(describe(cause), 0, false);
      case RequestEnding.Replied reply -> {
        int status = reply.status();
        String location = reply.header("Location");
        String why =
            "the MCP server answers its handshake with HTTP "
                + status
                + (location == null ? "" : ", to " + verdicts.quote(location))
                + quoted(reply);
        yield reply.isPassingTrouble() || seemsLost(reply) || verdicts.tool().notApplied(status)
            ? new Outcome.NotApplied(why, RetryAfter.millis(reply::header), status == 429)
            : new Outcome.Rejected(why, false);
      }
      case RequestEnding ending -> {
        Outcome outcome = verdicts.of(ending);
        yield outcome instanceof Outcome.Unknown unknown
            ? new Outcome.NotApplied("no MCP handshake: " + unknown.reason(), 0, false)
            : outcome;
      }
    };
  }

  private String describe(Exception cause) {
    return "MCP: " + verdicts.quote(String.valueOf(McpError.findRootCause(cause).getMessage()));
  }
}
