package dev.forkline.worker.mcp;

import io.modelcontextprotocol.spec.McpSchema.JSONRPCRequest;
import java.util.concurrent.Semaphore;

/** Bounds the answers that are on their way to one server's own requests. Thread-safe. */
public final class ServerRequests {
  private static final int MAX_OPEN_ANSWERS = 16;
  private static final int MAX_NAME_CHARS = 1_024;

  private final Semaphore places = new Semaphore(MAX_OPEN_ANSWERS);

  /** Whether it is to be answered. */
  public boolean admit(JSONRPCRequest request) {
    return (request.id() + request.method()).length() <= MAX_NAME_CHARS && places.tryAcquire();
  }

  public void answered() {
    places.release();
  }
}
