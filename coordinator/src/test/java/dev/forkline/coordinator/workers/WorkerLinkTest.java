package dev.forkline.coordinator.workers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.peers.Trio;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.OrderUnpacker;
import dev.forkline.runbook.Json;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class WorkerLinkTest {
  @Test
  void aSmallWriteIsWithdrawnAndTheNextStillFindsItsTool() {
    var unpacker = new OrderUnpacker();
    var orders = new ArrayList<ToWorker>();
    var wire =
        new Trio.Wire(
            new Peer("w0", NodeRole.WORKER, "z", "1"),
            frame -> {
              Downlink message = Codec.decode(frame, Downlink.class);
              orders.add(
                  message instanceof Downlink.Packed packed
                      ? unpacker.unpack(packed)
                      : ((Downlink.Order) message).message());
            });
    var link = new WorkerLink(wire, (_, _) -> {});

    link.orders.send(release(1), () -> false);
    link.orders.send(release(2), () -> true);

    assertThat(orders).containsExactly(release(1).withdrawn(), release(2));
  }

  private static ToWorker.Release release(int number) {
    var workflow = new WorkflowKey("default", "w");
    Json empty = Json.parse("{}");
    var call =
        new ToolCall(new CallId(0, 1, number), workflow, "page", empty, empty, false, "k", null);
    return new ToWorker.Release(call, new WriteId(workflow, "n", "page", number), 4000);
  }
}
