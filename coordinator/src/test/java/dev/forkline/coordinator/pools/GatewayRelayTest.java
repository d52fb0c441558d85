package dev.forkline.coordinator.pools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.Trio;
import dev.forkline.coordinator.workers.Leaders;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.room.MemoryShare;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.OrderUnpacker;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import dev.forkline.transport.ClusterTokens;
import dev.forkline.transport.Link;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Parcel;
import dev.forkline.transport.Peer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader on coordinator a has orders for a worker of 0.3 behind a slow line at the gateway b. */
class GatewayRelayTest {
  private static final PoolId POOL = new PoolId("default", "site");
  private static final String HASH = "0".repeat(64);
  private static final WorkerId WORKER = new WorkerId("w0", "1", POOL.holderOf(HASH));

  @AutoClose private final Trio trio = new Trio();
  private final LocalCatalog catalog = new LocalCatalog(() -> Formats.NEWEST, () -> true);
  private final ClusterTokens tokens = new ClusterTokens("a-token-for-tests");
  private final Leaders leaders = new Leaders();
  private final Pools leader =
      new Pools(patient(trio.mesh("a")), List::of, catalog, tokens, leaders, () -> 0);
  private final GatewaySeats seats = new GatewaySeats(MemoryShare.fixed(1 << 30), () -> 0);
  private final Gateway gateway =
      new Gateway(trio.mesh("b"), new PoolTrust(catalog), tokens, seats, () -> "test", () -> 0);
  private final SlowLine line = new SlowLine();
  private final Set<CallId> cancelled = new HashSet<>();
  private long workerMillis = 1;

  GatewayRelayTest() throws IOException {
    var token = new Change.CreateToken(HASH, POOL.tokenName(), "default", Role.WORKER);
    catalog.update(catalog.state().apply(Command.of("root", 0, token)).state());
    trio.mesh("a").claim(0, 1);
    seats.take(POOL);
    gateway.opened(line);
    pulse(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20_000})
  void aCancelWithdrawsItsWriteAndNoOther(int argumentChars) {
    ToWorker.Release unwanted = release(1, argumentChars);
    ToWorker.Release wanted = release(2, argumentChars);

    cancelled.add(unwanted.call().id());
    pulse(1);
    line.carryAll();

    assertThat(line.orders).containsExactly(unwanted.withdrawn(), wanted);
  }

  @Test
  void evenIfTheNodeThatSentItIsOutOfTouch() {
    ToWorker.Release write = release(1, 10);
    trio.cut("a", "b");
    trio.cut("a", "c");

    trio.mesh("c").claim(0, 2); // Only a leader with a majority answers a cancel.
    pulse(1);
    line.carryAll();

    assertThat(line.orders).containsExactly(write.withdrawn());
  }

  @ParameterizedTest
  @CsvSource({"64000, 64000, true", "32000, 64000, false", "64000, 100, false"})
  void aWriteThatNoDeadlineWouldGetAcrossIsChargedForItsTime(
      long within, long crossing, boolean charged) {
    ToWorker.Release write = release(1, 10, within);
    workerMillis += crossing;
    pulse(10);

    say(
        new Uplink.Report(
            new FromWorker.WriteEnded(write.call().id(), write.write(), new Outcome.NotSent(), 0)));

    var heard = (FromWorker.WriteEnded) leaders.reports.getLast();
    assertThat(heard.outcome())
        .isInstanceOf(charged ? Outcome.NotApplied.class : Outcome.NotSent.class);
    assertThat(heard.tookMillis() >= within).isEqualTo(charged);
    if (heard.outcome() instanceof Outcome.NotApplied late) {
      assertThat(late.reason()).contains("pool site", "in time");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "url, 10, 32000, 33000, true",
    "url, 10, 16000, 33000, false",
    "url, 10, 32000, 100, false",
    "command, 10, 32000, 33000, false",
    "command, 40000, 32000, 33000, true"
  })
  void soIsALimitedReadUnlessItMayHaveWaitedForItsCommand(
      String kind, int argumentChars, long within, long crossing, boolean charged) {
    var id = new CallId(0, 1, 1);
    var workflow = new WorkflowKey("default", "w");
    String target = kind.equals("url") ? "http://a.test" : "c";
    Json tool =
        Json.parse(
            "{'kind':'tool','name':'t','effect':'read','pool':'site','%s':'%s'}"
                .formatted(kind, target)
                .replace('\'', '"'));
    var call = new ToolCall(id, workflow, "a", tool, args(argumentChars), false, null, null);
    var version = new Version(workflow, "n", 0, 0, "t", call.args(), -1);
    leader.reach().send(WORKER, new ToWorker.Read(call, version, within), () -> true);
    workerMillis += crossing;
    pulse(10);

    say(new Uplink.Report(new FromWorker.ReadEnded(id, new Outcome.NotSent(), 0)));

    assertThat(((FromWorker.ReadEnded) leaders.reports.getLast()).outcome())
        .isInstanceOf(charged ? Outcome.NotApplied.class : Outcome.NotSent.class);
  }

  @Test
  void anInquiryThenReachesTheWorkerWithoutWaitingForTheLine() {
    ToWorker.Release write = release(1, 10);
    var inquiry = new ToWorker.Inquire(write.call().id(), write.write(), write.deadline());

    cancelled.add(write.call().id());
    pulse(1);
    leader.reach().send(WORKER, inquiry, () -> true);
    trio.deliver();

    assertThat(line.orders).containsExactly(inquiry);
  }

  @Test
  void aWriteThatHasEndedIsWatchedNoLonger() {
    ToWorker.Release write = release(1, 10);
    line.carryAll();
    var paged = new Outcome.Succeeded(Json.NULL, null);
    say(new Uplink.Report(new FromWorker.WriteEnded(write.call().id(), write.write(), paged, 1)));

    cancelled.add(write.call().id());
    pulse(1);

    assertThat(line.orders).containsExactly(write);
  }

  /** A question's time-out is real, and must not pass between two pulses on a busy machine. */
  private static Peers patient(Peers mesh) {
    return (Peers)
        Proxy.newProxyInstance(
            Peers.class.getClassLoader(),
            new Class<?>[] {Peers.class},
            (_, method, args) -> {
              if (method.getName().equals("ask")) {
                args[3] = 3_600_000L;
              }
              return method.invoke(mesh, args);
            });
  }

  private static Json args(int chars) {
    return Json.parse("{\"q\":\"%s\"}".formatted("q".repeat(chars)));
  }

  private ToWorker.Release release(int number, int argumentChars) {
    return release(number, argumentChars, 4_000);
  }

  private ToWorker.Release release(int number, int argumentChars, long deadline) {
    var id = new CallId(0, 1, number);
    var workflow = new WorkflowKey("default", "w" + number);
    Json args = args(argumentChars);
    var call = new ToolCall(id, workflow, "page", Json.parse("{}"), args, false, null, null);
    var release = new ToWorker.Release(call, new WriteId(workflow, "n", "page", 0), deadline);
    leader.reach().send(WORKER, release, () -> !cancelled.contains(id));
    pulse(2);
    assertThat(line.waiting).hasSize(number);
    return release;
  }

  private void pulse(int count) {
    for (int i = 0; i < count; i++) {
      say(new Uplink.Heartbeat(workerMillis, false, 0, null));
      gateway.check();
      leader.check();
      trio.pulse(1);
    }
  }

  private void say(Uplink message) {
    gateway.received(line, Codec.encode(message));
    trio.deliver();
  }

  /** It has all that it can carry, until a test says otherwise. */
  private static final class SlowLine implements Link {
    final List<Parcel> waiting = new ArrayList<>();
    final List<ToWorker> orders = new ArrayList<>();
    private final OrderUnpacker unpacker = new OrderUnpacker();

    void carryAll() {
      waiting.forEach(Link.super::send);
      waiting.clear();
    }

    @Override
    public Peer peer() {
      return new Peer(WORKER.name(), NodeRole.WORKER, "z", "1", Formats.FIFTH, POOL.holderOf(HASH));
    }

    @Override
    public int format() {
      return Formats.FIFTH;
    }

    @Override
    public void send(byte[] message) {
      switch (Codec.decode(message, Downlink.class)) {
        case Downlink.Order(var order) -> orders.add(order);
        case Downlink.Packed packed -> orders.add(unpacker.unpack(packed));
        default -> {}
      }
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
}
