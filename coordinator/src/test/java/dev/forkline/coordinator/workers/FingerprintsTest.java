package dev.forkline.coordinator.workers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.peers.Trio;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import dev.forkline.transport.Peer;
import dev.forkline.transport.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
  private static final CallId ORIGINAL = new CallId(0, 1, 1);
  private static final WorkflowKey KEY = new WorkflowKey("default", "w");

  @AutoClose private final Trio trio = new Trio();
  private final WorkerPool pool = new WorkerPool(new Leaders(), trio.mesh("a"));
  private final List<Downlink> orders = new ArrayList<>();

  FingerprintsTest() throws IOException {}

  @Test
  void oneOutlastsItsWorkerAndGoesAheadOfTheResend() {
    var fingerprint = new Uplink.Fingerprint(ORIGINAL, "digest");
    Trio.Wire first = join("w0");
    join("w1");
    assertThat(pool.hasFingerprint(ORIGINAL)).isFalse();
    pool.received(first, Codec.encode(fingerprint));
    pool.closed(first);
    assertThat(pool.hasFingerprint(ORIGINAL)).isTrue();

    Json none = Json.parse("{}");
    var resend = new ToolCall(new CallId(0, 2, 1), KEY, "page", none, none, false, "key", null);
    pool.send(
        new WorkerId("w1", "1"),
        new ToWorker.Release(resend.like(ORIGINAL), new WriteId(KEY, "n", "page", 0), 5));

    assertThat(orders).hasSize(2).startsWith(new Downlink.Compare(fingerprint));
  }

  private Trio.Wire join(String worker) {
    var link =
        new Trio.Wire(
            new Peer(worker, Role.WORKER, "z", "1"),
            frame -> orders.add(Codec.decode(frame, Downlink.class)));
    pool.opened(link);
    pool.received(link, Codec.encode(new Uplink.Heartbeat(1, false, 0, null)));
    return link;
  }
}
