package dev.forkline.worker.command;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.call.ReplyReader;
import dev.forkline.transport.config.CommandConfig;
import dev.forkline.worker.call.CommandOrder;
import dev.forkline.worker.call.Verdicts;
import dev.forkline.worker.http.RequestEnding;
import dev.forkline.worker.mcp.McpResults;
import dev.forkline.worker.mcp.ParsingTurn;
import dev.forkline.worker.mcp.StatelessMcp;
import io.modelcontextprotocol.modern.McpSchema.ErrorCodes;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Calls one command's MCP servers, and keeps them between calls, since they are slow to start. */
final class StdioServers {
  private static final Executor WHEN_UNUSED =
      CompletableFuture.delayedExecutor(5, TimeUnit.MINUTES, ProcessSession.PIPES);

  private static final long EXIT_MILLIS = 1_000;

  private final CommandConfig command;
  private final Set<KeptPipes> allPipes;
  private final Map<String, String> environment;

  /** From the least lately used. */
  private final Deque<StdioServer> idle = new ArrayDeque<>();

  /** How many of those no call has needed since the last sweep; negative if none is due. */
  private int unneeded = -1;

  StdioServers(CommandConfig command, Map<String, String> environment, Set<KeptPipes> allPipes) {
    this.allPipes = allPipes;
    this.command = command;
    this.environment = environment;
  }

  /** Null if it will report the outcome itself, later. */
  @Nullable Outcome call(CommandOrder order, CommandTime time) throws InterruptedException {
    StdioServer kept = takeIdle();
    for (;
        kept != null && (!kept.isUsable() || kept.hasMissedItsStart(time.now()));
        kept = takeIdle()) {
      kept.close();
    }
    StdioServer server;
    try {
      server = kept != null ? kept : start();
    } catch (IOException e) {
      return Commands.unstarted(order.verdicts(), e);
    }
    boolean failed = true;
    Outcome outcome = new Outcome.NotSent();
    try (var parsing = new ParsingTurn(order.room())) {
      Outcome refusal = server.needsHandshake() ? shakeHands(server, order, time) : null;
      if (refusal != null) {
        failed = !server.needsHandshake(); // Or else the next call goes on waiting for it.
        return refusal;
      }
      if (time.mayBegin()) {
        outcome = judge(server.call(order, time, parsing), server, order.verdicts());
      }
      failed = outcome instanceof Outcome.Unknown;
    } finally {
      if (failed) {
        server.killAfter(order.verdicts());
      } else if (server.isUsable()) {
        server.rest();
        keep(server);
      } else {
        server.close();
      }
    }
    return outcome instanceof Outcome.Unknown unknown && order.verdicts().write()
        ? Commands.onceStopped(unknown, server.whenStopped(), order)
        : outcome;
  }

  private StdioServer start() throws IOException {
    var pipes = new KeptPipes(allPipes, true, new CleanupPlan.Close());
    return new StdioServer(new ProcessSession(command, environment, pipes, null), this::dropIfIdle);
  }

  /** Null if that works. The tool has not been called, so the outcome is never unknown. */
  private static @Nullable Outcome shakeHands(
      StdioServer server, CommandOrder order, CommandTime time) throws InterruptedException {
    Verdicts verdicts = order.verdicts();
    return switch (server.initialize(order, time)) {
      case null ->
          new Outcome.NotApplied("no MCP handshake yet: the server is still starting", 0, false);
      case StdioWire.Ending.Answered(var response) when response.error() == null -> {
        time.serverHasStarted();
        yield null;
      }
      case StdioWire.Ending.Answered(var response)
          when response.error().code() == ErrorCodes.UNSUPPORTED_PROTOCOL_VERSION ->
          new Outcome.Rejected(
              "the MCP server speaks no revision up to "
                  + StatelessMcp.REVISION
                  + ": "
                  + verdicts.quote(response.error().message()),
              false);
      case StdioWire.Ending.Answered(var response) ->
          new Outcome.NotApplied(
              "no MCP handshake: " + verdicts.quote(response.error().message()), 0, false);
      case StdioWire.Ending.Exited _ ->
          new Outcome.NotApplied("no MCP handshake: " + exitOf(server, verdicts), 0, false);
      case StdioWire.Ending.TimedOut _, StdioWire.Ending.TooLarge _ ->
          new Outcome.NotApplied("no MCP handshake within the time-out", 0, false);
    };
  }

  private static Outcome judge(
      StdioWire.@Nullable Ending ending, StdioServer server, Verdicts verdicts)
      throws InterruptedException {
    return switch (ending) {
      case null -> new Outcome.NotSent();
      case StdioWire.Ending.Answered(var response) when response.error() != null ->
          failure(
              verdicts,
              "MCP: " + verdicts.quote(response.error().message()),
              McpResults.REFUSALS.contains(response.error().code()));
      case StdioWire.Ending.Answered(var response) ->
          response.result() instanceof Map<?, ?> result && McpResults.isFinal(result)
              ? new McpResults(verdicts).of(result)
              : failure(verdicts, "MCP: the result has no content", false);
      case StdioWire.Ending.TooLarge _ ->
          failure(verdicts, ReplyReader.tooLarge(Limits.MAX_OUTPUT_BYTES), true);
      case StdioWire.Ending.Exited _ -> failure(verdicts, exitOf(server, verdicts), false);
      case StdioWire.Ending.TimedOut _ -> verdicts.of(new RequestEnding.TimedOut());
    };
  }

  /** No error proves that a write did nothing. */
  private static Outcome failure(Verdicts verdicts, String why, boolean wouldRecur) {
    return wouldRecur && !verdicts.write()
        ? new Outcome.Rejected(why, false)
        : new Outcome.Unknown(why, 0);
  }

  private static String exitOf(StdioServer server, Verdicts verdicts) throws InterruptedException {
    Integer code = server.session.awaitExit(EXIT_MILLIS);
    return code == null
        ? "the MCP server closed its output"
        : Commands.describeExit(verdicts, server.session, code);
  }

  private synchronized @Nullable StdioServer takeIdle() {
    StdioServer server = idle.pollLast();
    unneeded = Math.min(unneeded, idle.size());
    return server;
  }

  private synchronized void keep(StdioServer server) {
    if (server.needsHandshake()) {
      idle.addFirst(server);
    } else {
      idle.addLast(server);
    }
    if (unneeded < 0) {
      sweepLater();
    }
  }

  private synchronized void dropIfIdle(StdioServer server) {
    if (idle.remove(server)) {
      unneeded = Math.min(unneeded, idle.size());
      server.close();
    }
  }

  private void sweepLater() {
    unneeded = idle.isEmpty() ? -1 : idle.size();
    if (unneeded > 0) {
      WHEN_UNUSED.execute(this::sweep);
    }
  }

  private synchronized void sweep() {
    for (int i = 0; i < unneeded; i++) {
      idle.removeFirst().close();
    }
    sweepLater();
  }
}
