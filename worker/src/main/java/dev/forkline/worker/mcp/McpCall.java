package dev.forkline.worker.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Payload;
import dev.forkline.runbook.tool.ToolReply;
import dev.forkline.worker.auth.Signer;
import dev.forkline.worker.call.Verdicts;
import dev.forkline.worker.http.Ending;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import dev.forkline.worker.http.RetryAfter;
import dev.forkline.worker.http.Sending;
import io.modelcontextprotocol.client.McpSyncClient;
import io.modelcontextprotocol.json.TypeRef;
import io.modelcontextprotocol.spec.McpError;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpSchema.CallToolRequest;
import io.modelcontextprotocol.spec.McpSchema.CallToolResult;
import io.modelcontextprotocol.spec.McpSchema.ErrorCodes;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call to an MCP tool, in a session of its own, so that no call meets an expired one. */
final class McpCall {
  /** The JSON-RPC errors that would only come again, if a read were retried. */
  private static final Set<Integer> REFUSALS =
      Set.of(
          ErrorCodes.PARSE_ERROR,
          ErrorCodes.INVALID_REQUEST,
          ErrorCodes.METHOD_NOT_FOUND,
          ErrorCodes.INVALID_PARAMS);

  private final Verdicts verdicts;
  private final Consumer<Outcome> report;
  private final Session session;
  private final Sending sending;
  private @Nullable Outcome reported;

  McpCall(Http http, Order order, Verdicts verdicts, Signer signer, Consumer<Outcome> report) {
    this.verdicts = verdicts;
    this.report = report;
    this.sending = order.sending();
    this.session =
        new Session(http, order, signer, () -> report(verdicts.of(new Ending.TimedOut())));
  }

  void make() {
    try (var client = session.client()) {
      Outcome outcome;
      try {
        outcome = call(client);
      } catch (RuntimeException | StackOverflowError e) {
        outcome = Verdicts.unreadable(e);
      }
      if (verdicts.write() && outcome instanceof Outcome.Unknown) {
        session.abandon();
      }
      report(outcome);
    }
  }

  private Outcome call(McpSyncClient client) {
    try {
      Map<String, Object> arguments =
          Session.JSON.readValue(verdicts.args().bytes(), new TypeRef<>() {});
      client.initialize();
      var request = CallToolRequest.builder(verdicts.tool().mcpTool()).arguments(arguments).build();
      return ofResult(client.callTool(request));
    } catch (IOException | RuntimeException e) {
      return session.called() ? ofFailedCall(e) : ofFailedHandshake(e);
    }
  }

  private synchronized void report(Outcome outcome) {
    if (reported == null) {
      reported = outcome;
      boolean late = sending.isOverdue() && !outcome.equals(verdicts.of(new Ending.TimedOut()));
      report.accept(late ? Verdicts.afterTimeOut(outcome) : outcome);
    } else if (!outcome.equals(reported)) {
      report.accept(Verdicts.afterTimeOut(outcome));
    }
  }

  private Outcome ofResult(CallToolResult result) throws IOException {
    byte[] body = output(result);
    boolean failed = Boolean.TRUE.equals(result.isError());
    var reply =
        new ToolReply(failed ? 500 : 200, _ -> null, new Payload.Value(Json.parse(body)), body);
    if (!failed || verdicts.isJudged(reply)) {
      return verdicts.of(reply);
    }
    String why =
        "the tool reports an error: "
            + verdicts.quote(new String(verdicts.keyring().scrub(body), UTF_8));
    // The tool ran, and nothing says how far it got.
    return verdicts.write() ? new Outcome.Unknown(why, 0) : new Outcome.Rejected(why, false);
  }

  /** The structured content, or else a lone text (as JSON, if it is an object or list), or all. */
  private byte[] output(CallToolResult result) throws IOException {
    if (result.structuredContent() != null) {
      return Session.JSON.writeValueAsBytes(result.structuredContent());
    }
    if (result.content().size() == 1
        && result.content().getFirst() instanceof McpSchema.TextContent content) {
      return !verdicts.tool().endpoint().textReplies() && isStructure(content.text())
          ? content.text().getBytes(UTF_8)
          : Session.JSON.writeValueAsBytes(content.text());
    }
    return Session.JSON.writeValueAsBytes(result.content().toArray(McpSchema.Content[]::new));
  }

  private static boolean isStructure(String text) {
    try {
      byte first = Json.parse(text).bytes()[0];
      return first == '{' || first == '[';
    } catch (IllegalArgumentException notJson) {
      return false;
    }
  }

  private Outcome ofFailedCall(Exception cause) {
    return switch (session.failure()) {
      // Servers pass on an error of any code from inside a tool, so none proves that it did
      // nothing.
      case null ->
          !verdicts.write()
                  && cause instanceof McpError error
                  && REFUSALS.contains(error.getJsonRpcError().code())
              ? new Outcome.Rejected(describe(cause), false)
              : new Outcome.Unknown(describe(cause), 0);
      case Ending.Replied reply when isLost(reply) ->
          new Outcome.NotApplied("the MCP server lost the session before the call", 0, false);
      // Unlike a plain tool's 2xx, this one may carry an error.
      case Ending.Replied reply when reply.isSuccess() && verdicts.write() ->
          new Outcome.Unknown("the reply is too large to read", 0);
      case Ending ending -> verdicts.of(ending);
    };
  }

  /** MCP gives a 404 this meaning only for a request that names a session. */
  private boolean isLost(Ending.Replied reply) {
    return reply.status() == 404 && session.hasId();
  }

  /** The tool has not been called, so the outcome is never unknown. */
  private Outcome ofFailedHandshake(Exception cause) {
    return switch (session.failure()) {
      case null -> new Outcome.NotApplied(describe(cause), 0, false);
      case Ending.Replied reply -> {
        int status = reply.status();
        String why = "the MCP server answers its handshake with HTTP " + status;
        yield reply.isPassingTrouble() || isLost(reply)
            ? new Outcome.NotApplied(why, RetryAfter.millis(reply::header), status == 429)
            : new Outcome.Rejected(why, false);
      }
      case Ending ending -> {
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
