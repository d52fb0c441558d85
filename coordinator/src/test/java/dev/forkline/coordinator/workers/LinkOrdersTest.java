package dev.forkline.coordinator.workers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.worker.Downlink;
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
  private record FullLine(List<Parcel> waiting, List<Downlink> arrived) implements Link {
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
      arrived.add(Codec.decode(message, Downlink.class));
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
    var line = new FullLine(new ArrayList<>(), new ArrayList<>());
    var orders = new LinkOrders(line, _ -> {});

    for (int i = 0; i < 150; i++) {
      orders.send(read(i), () -> true);
    }

    assertThat(line.waiting()).hasSize(150);
    assertThat(line.waiting().stream().map(Parcel::line).distinct()).hasSize(1);
  }

  /** Its worker would refuse every earlier read that came after it. */
  @Test
  void aForgetStaysBehindTheSmallReadsThatWait() {
    var arrived = new ArrayList<Downlink>();
    var line = new FullLine(new ArrayList<>(), arrived);
    var orders = new LinkOrders(line, _ -> {});
    var forget = new ToWorker.Forget(List.of(new CallId(0, 1, 2)));

    orders.send(read(1), () -> true);
    orders.send(forget, () -> true);

    assertThat(arrived).isEmpty();
    assertThat(line.waiting().stream().map(Parcel::line).distinct()).hasSize(1);
    for (Parcel parcel : line.waiting()) {
      line.sendWithNext(parcel.content().get());
      parcel.onGone().run();
    }
    assertThat(arrived).hasSize(2).endsWith(new Downlink.Order(forget));

    orders.send(forget, () -> true);
    assertThat(arrived).as("once none waits").hasSize(3);
  }

  private static ToWorker.Read read(int number) {
    Json empty = Json.parse("{}");
    var id = new CallId(0, 1, number);
    var call = new ToolCall(id, WORKFLOW, "s" + number, empty, empty, false, null, null);
    return new ToWorker.Read(call, new Version(WORKFLOW, "n", number, 0, "t", empty, -1), 0);
  }
}
