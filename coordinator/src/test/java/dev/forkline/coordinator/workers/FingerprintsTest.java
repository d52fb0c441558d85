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
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
  private static final CallId ORIGINAL = new CallId(0, 1, 1);
  private static final Uplink.Fingerprint FINGERPRINT = new Uplink.Fingerprint(ORIGINAL, "digest");
  private static final WorkerId SENDER = new WorkerId("w0", "1");
  private static final WorkflowKey KEY = new WorkflowKey("default", "w");

  @AutoClose private final Trio trio = new Trio();
  private final WorkerPool pool = new WorkerPool(new Leaders(), trio.mesh("a"));
  private final List<Downlink> orders = new ArrayList<>();

  FingerprintsTest() throws IOException {}

  @Test
  void oneOutlastsItsWorkerAndGoesAheadOfTheResend() {
    Trio.Wire first = join("w0");
    join("w1");
    assertThat(pool.hasFingerprint(ORIGINAL)).isFalse();
    pool.received(first, Codec.encode(FINGERPRINT));
    pool.closed(first);
    assertThat(pool.hasFingerprint(ORIGINAL)).isTrue();

    pool.send(new WorkerId("w1", "1"), release(new CallId(0, 2, 1)));

    assertThat(orders).hasSize(2).startsWith(new Downlink.Compare(FINGERPRINT));
  }

  @Test
  void anOriginalThatHasHadItsGoAheadCannotBeRecalled() {
    Trio.Wire link = join("w0");
    orderOriginal();
    assertThat(pool.recall(SENDER, ORIGINAL)).isFalse();

    pool.received(link, Codec.encode(FINGERPRINT));
    pool.closed(link);

    assertThat(orders).endsWith(new Downlink.GoAhead(ORIGINAL));
    assertThat(pool.recall(SENDER, ORIGINAL)).isFalse();
  }

  @Test
  void oneThatIsRecalledNeverGetsIt() {
    Trio.Wire link = join("w0");
    orderOriginal();
    pool.closed(link);
    assertThat(pool.recall(SENDER, ORIGINAL)).isTrue();

    pool.received(join("w0"), Codec.encode(FINGERPRINT));

    assertThat(orders).noneMatch(Downlink.GoAhead.class::isInstance);
  }

  @Test
  void aNodeThatDidNotOrderItDoesNeither() {
    assertThat(pool.recall(SENDER, ORIGINAL)).isFalse();

    pool.received(join("w0"), Codec.encode(FINGERPRINT));

    assertThat(orders).isEmpty();
  }

  @Test
  void aNodeThatLacksOneGetsItFromAPeer() {
    var restarted = new WorkerPool(new Leaders(), trio.mesh("b"));
    pool.received(join("w0"), Codec.encode(FINGERPRINT));
    assertThat(restarted.hasFingerprint(ORIGINAL)).isFalse();

    restarted.check();
    trio.deliver();

    assertThat(restarted.hasFingerprint(ORIGINAL)).isTrue();
  }

  @Test
  void oneOutlastsARollingRestartThatBeganWithItsWorker() {
    Trio.Wire sender = join("w0");
    pool.received(sender, Codec.encode(FINGERPRINT));
    pool.closed(sender);

    var second = new WorkerPool(new Leaders(), trio.mesh("b"));
    second.copyFingerprints();
    trio.deliver();
    var first = new WorkerPool(new Leaders(), trio.mesh("a"));
    first.copyFingerprints();
    trio.deliver();

    assertThat(first.hasFingerprint(ORIGINAL)).isTrue();
  }

  @Test
  void aCopyThatFailedIsAskedForAgain() {
    var restarted = new WorkerPool(new Leaders(), trio.mesh("b"));
    restarted.copyFingerprints(); // Nothing answers for c yet.
    trio.deliver();
    var late = new WorkerPool(new Leaders(), trio.mesh("c"));
    Trio.Wire link = join("w0");
    late.opened(link);
    late.received(link, Codec.encode(FINGERPRINT));

    restarted.copyFingerprints();
    trio.deliver();

    assertThat(restarted.hasFingerprint(ORIGINAL)).isTrue();
  }

  @Test
  void earlierOnesFillTheRoomThatIsLeftAndReplaceNone() {
    Trio.Wire link = join("w0");
    pool.received(link, Codec.encode(FINGERPRINT));
    List<Uplink.Fingerprint> earlier =
        IntStream.rangeClosed(1, 20_001)
            .mapToObj(number -> new Uplink.Fingerprint(new CallId(0, 1, number), "stale"))
            .toList();

    pool.received(link, Codec.encode(new Uplink.EarlierFingerprints(earlier)));
    var restarted = new WorkerPool(new Leaders(), trio.mesh("b"));
    restarted.copyFingerprints();
    trio.deliver();

    pool.send(SENDER, release(new CallId(0, 2, 1)));
    assertThat(orders).startsWith(new Downlink.Compare(FINGERPRINT));
    for (WorkerPool each : List.of(pool, restarted)) {
      assertThat(each.hasFingerprint(new CallId(0, 1, 20_000))).isTrue();
      assertThat(each.hasFingerprint(new CallId(0, 1, 20_001))).isFalse();
    }
  }

  private void orderOriginal() {
    pool.send(SENDER, release(ORIGINAL));
  }

  private static ToWorker release(CallId attempt) {
    Json none = Json.parse("{}");
    var call = new ToolCall(attempt, KEY, "page", none, none, false, "key", null);
    return new ToWorker.Release(call.like(ORIGINAL), new WriteId(KEY, "n", "page", 0), 5);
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
