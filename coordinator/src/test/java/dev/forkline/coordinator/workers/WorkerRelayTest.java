package dev.forkline.coordinator.workers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.peers.Trio;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.transport.ClusterTokens;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WorkerRelayTest {
  private static final WorkerId WORKER = new WorkerId("w0", "1");
  private static final CallId CALL = new CallId(0, 1, 1);
  private static final WriteId WRITE = new WriteId(new WorkflowKey("default", "w"), "n", "page", 0);

  @AutoClose private final Trio trio = new Trio();
  private final Leaders cutOff = new Leaders();
  private final WorkerPool a = new WorkerPool(cutOff, trio.mesh("a"), new ClusterTokens("token"));
  private final WorkerPool b =
      new WorkerPool(new Leaders(), trio.mesh("b"), new ClusterTokens("token"));
  private final List<Downlink> orders = new ArrayList<>();
  private final Trio.Wire link =
      new Trio.Wire(
          new Peer("w0", NodeRole.WORKER, "z", "1"),
          frame -> orders.add(Codec.decode(frame, Downlink.class)));

  WorkerRelayTest() throws IOException {
    b.opened(link);
    b.received(link, Codec.encode(new Uplink.Heartbeat(1, false, 0, null)));
  }

  @Test
  void aLeaderThatDoesNotHearASenderLearnsTheOutcomeThroughAPeerThatDoes() {
    var inquiry = new ToWorker.Inquire(CALL, WRITE, 5);
    var outcome = new FromWorker.WriteEnded(CALL, WRITE, new Outcome.NotSent(), 0);
    var receipt = new ToWorker.Acknowledge(CALL, false);

    send(inquiry);
    send(inquiry); // As a leader does, twice a second.
    b.received(link, Codec.encode(new Uplink.Report(outcome)));
    send(new ToWorker.Adopt(0, 1));
    send(receipt);

    assertThat(cutOff.reports).containsExactly(outcome);
    assertThat(orders).containsExactly(new Downlink.Order(inquiry), new Downlink.Order(receipt));
  }

  @Test
  void aNodeOnTheSmallerSideOfASplitBlamesNoWorkerForItsSilence() {
    List<Contact> seven =
        Stream.of("a", "b", "c", "d", "e", "f", "g")
            .map(id -> new Contact(id, "z", id + ":1", id + ":2"))
            .toList();
    assertThat(b.isCutOff()).isFalse();
    b.useKeys();
    b.advertise(1, List.of(), Topology.found("test", 1, 3, seven), Formats.NEWEST);
    b.subset().check();
    assertThat(b.isCutOff()).isTrue();
  }

  private void send(ToWorker order) {
    a.send(WORKER, order);
    a.workerRelay().search();
    trio.deliver();
  }
}
