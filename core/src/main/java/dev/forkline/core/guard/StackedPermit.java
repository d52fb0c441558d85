package dev.forkline.core.guard;

import dev.forkline.core.protocol.Outcome;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The permit of a call whose server has a declared limit. It asks for the server's place only once
 * it has its tool's, or one tool's queue could hold every place of the server. One thread at a
 * time.
 */
final class StackedPermit implements CallGate.Permit {
  private final CallPermit tool;
  private final LongFunction<CallPermit> askServer;
  private @Nullable CallPermit server;

  /** {@code askServer} is given the time. */
  StackedPermit(CallPermit tool, LongFunction<CallPermit> askServer) {
    this.tool = tool;
    this.askServer = askServer;
    askOnceGranted();
  }

  private void askOnceGranted() {
    if (server == null && tool.isGranted()) {
      server = askServer.apply(tool.grantedAt);
    }
  }

  @Override
  public boolean isGranted() {
    askOnceGranted();
    return server != null && server.isGranted();
  }

  @Override
  public void dispatched() {
    tool.dispatched();
  }

  @Override
  public long guessWaitMillis() {
    return server == null ? 0 : server.guessWaitMillis();
  }

  @Override
  public boolean lacksOnlyAPlace() {
    return (server == null ? tool : server).lacksOnlyAPlace();
  }

  @Override
  public boolean wasCrowdedOut() {
    return server != null && server.wasCrowdedOut();
  }

  @Override
  public boolean isUnjudged() {
    return server != null && server.isUnjudged();
  }

  @Override
  public void blameGuesses(long now) {
    if (server != null) {
      server.blameGuesses(now);
    }
  }

  @Override
  public void settle(boolean needed, long now) {
    tool.settle(needed, now);
  }

  @Override
  public void end(@Nullable Outcome outcome, long tookMillis, long now) {
    if (server != null) {
      server.end(outcome, tookMillis, now);
    }
    tool.end(outcome, tookMillis, now);
  }
}
