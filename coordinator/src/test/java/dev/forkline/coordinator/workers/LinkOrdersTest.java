package dev.forkline.coordinator.workers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.transport.Link;
import dev.forkline.transport.Parcel;
import dev.forkline.transport.Peer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkOrdersTest {
  private static final WorkflowKey WORKFLOW = new WorkflowKey("team", "w");

  /** A slow line that has all that it can carry. */
  private record FullLine(List<Parcel> waiting) implements Link {
    @Override
    public Peer peer() {
      throw new AssertionError("nobody asks");
    }

    @Override
    public void send(byte[] message) {
      throw new AssertionError("it has no room");
    }

    @Override
    public void send(Parcel parcel) {
      waiting.add(parcel);
    }

    @Override
    public void sendWithNext(byte[] message) {
      send(message);
    }

    @Override
    public boolean isBackedUp() {
      return true;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }

  @Test
  void aNamespacesSmallReadsTakeOneTurnAgainstItsWritesHoweverManyStepsTheyHave() {
    var line = new FullLine(new ArrayList<>());
    var orders = new LinkOrders(line, _ -> {});
    Json empty = Json.parse("{}");

    for (int i = 0; i < 150; i++) {
      var call =
          new ToolCall(new CallId(0, 1, i), WORKFLOW, "s" + i, empty, empty, false, null, null);
      var version = new Version(WORKFLOW, "n", i, 0, "t", empty, -1);
      orders.send(new ToWorker.Read(call, version, 0), () -> true);
    }

    assertThat(line.waiting()).hasSize(150);
    assertThat(line.waiting().stream().map(Parcel::line).distinct()).hasSize(1);
  }
}
