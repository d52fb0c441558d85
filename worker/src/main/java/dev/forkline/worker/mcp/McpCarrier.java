package dev.forkline.worker.mcp;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.worker.auth.Signer;
import dev.forkline.worker.call.ToolCaller;
import dev.forkline.worker.call.Verdicts;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import java.util.function.Consumer;

/** Carries each call to an MCP tool on a thread of its own. It names no class of the SDK. */
public final class McpCarrier implements ToolCaller.Carrier {
  @Override
  public void carry(
      Http http, Order order, Verdicts verdicts, Signer signer, Consumer<Outcome> report) {
    Thread.startVirtualThread(() -> new McpCall(http, order, verdicts, signer, report).make());
  }
}
