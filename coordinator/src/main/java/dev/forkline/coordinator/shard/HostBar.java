package dev.forkline.coordinator.shard;

import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * Holds each order to its namespace's limit on hosts as it leaves. A look when the tool is defined
 * is not enough: the limit may come later, and a workflow keeps a tool that has been deleted.
 */
final class HostBar {
  private HostBar() {}

  /**
   * The order to send. A barred call still goes to its worker, to be refused there, since only the
   * worker knows whether it has sent that attempt already.
   */
  static ToWorker applied(ToWorker order, LocalCatalog catalog) {
    return switch (order) {
      case ToWorker.Read(var call, var version, var deadline) ->
          new ToWorker.Read(checked(call, catalog), version, deadline);
      case ToWorker.Release(var call, var write, var deadline) ->
          new ToWorker.Release(checked(call, catalog), write, deadline);
      case ToWorker.StageRead(ToWorker.Read(var call, var version, var deadline), boolean tells) ->
          new ToWorker.StageRead(
              new ToWorker.Read(checked(call, catalog), version, deadline), tells);
      case ToWorker.GoWrite(var staged, ToWorker.Release(var call, var write, var deadline)) ->
          new ToWorker.GoWrite(
              staged, new ToWorker.Release(checked(call, catalog), write, deadline));
      default -> order;
    };
  }

  /** Why the reads that a worker goes on with must stop. A copy that is behind stops none. */
  static @Nullable String ofOpenReads(String namespace, Json tool, LocalCatalog catalog) {
    if (!catalog.isCurrent()) {
      return null;
    }
    return catalog.state().namespaces().containsKey(namespace)
        ? catalog.whyBarred(namespace, tool)
        : "its namespace has been deleted";
  }

  private static ToolCall checked(ToolCall call, LocalCatalog catalog) {
    String why = catalog.whyBarred(call.workflow().namespace(), call.tool());
    return why == null ? call : call.refused(why);
  }
}
