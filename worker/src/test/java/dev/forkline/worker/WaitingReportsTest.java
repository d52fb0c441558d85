package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.Uplink;
import dev.forkline.testkit.KnownBug;
import dev.forkline.transport.Link;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Parcel;
import dev.forkline.transport.Peer;
import dev.forkline.worker.call.Caller;
import dev.forkline.worker.call.Originals;
import dev.forkline.worker.call.OwnersRules;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Proxies;
import dev.forkline.worker.mcp.McpCarrier;
import dev.forkline.worker.secret.Secrets;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a worker says while its reports wait for a line of 512 kbit/s. The clock is the test's. */
class WaitingReportsTest {
  private static final long LINE_BYTES_A_SECOND = 64_000;
  private static final Outcome REPLY = Rig.success('"' + "x".repeat(530) + '"');

  private final AtomicLong clock = new AtomicLong();
  private final FullLine line = new FullLine();

  @AutoClose("shutdownGracefully")
  private final EventLoop loop = new DefaultEventLoop();

  private final OpenCalls calls = openCalls();

  @Test
  void aSmallResultIsAnnouncedUntilItHasLeft() {
    CallId first = new CallId(3, 1, 1);
    CallId second = new CallId(4, 1, 1);
    calls.report(line, new FromWorker.ReadEnded(first, REPLY, 1));
    calls.report(line, new FromWorker.ReadEnded(second, REPLY, 1));
    assertThat(heardWithin(500))
        .containsExactlyInAnyOrder(
            new FromWorker.ReadsDelayed(3, List.of(first)),
            new FromWorker.ReadsDelayed(4, List.of(second)));

    line.parcels.removeFirst().onGone().run();
    assertThat(heardWithin(500)).containsExactly(new FromWorker.ReadsDelayed(4, List.of(second)));

    line.parcels.removeFirst().onGone().run();
    assertThat(heardWithin(5_000)).isEmpty();
  }

  @Test
  void onceInEachOfItsToolsTimeOutsIsEnough() {
    var results = new WaitingResults();
    var times = new ArrayList<Long>();
    var _ =
        results.add(
            line, new CallId(3, 1, 1), StandInLeader.tool("read", "http://a.test", "timeout: 5s"));

    for (; clock.get() < 12_000; clock.addAndGet(Uplink.HEARTBEAT_MILLIS)) {
      results.report(clock.get(), (_, _) -> times.add(clock.get()));
    }

    assertThat(times).containsExactly(0L, 5_000L, 10_000L);
  }

  @Test
  void theListsLeaveMostOfTheLineToManyResults() {
    for (int i = 0; i < 10_000; i++) {
      calls.report(line, new FromWorker.ReadEnded(new CallId(3, 7, 1_000_000 + i), REPLY, 1));
    }

    assertThat(heardWithin(20_000)).hasSize(2);
    assertThat(line.plainBytes).isLessThan(20 * LINE_BYTES_A_SECOND / 2);
  }

  /** A worker repeats each outcome every second. */
  @Test
  @KnownBug("GW4")
  void whatIsSaidOfThousandsOfOutcomesLeavesThemRoom() {
    for (int i = 0; i < 2_000; i++) {
      calls.report(line, ended(i));
      calls.report(line, ended(i));
    }

    assertThat(line.plainBytes).isLessThan(LINE_BYTES_A_SECOND);
  }

  /** A worker repeats a job's result each time that its leader renews the job. */
  @Test
  @KnownBug("GY3")
  void aResultThatStillWaitsIsNotQueuedAgain() {
    var result = new FromWorker.ReadEnded(new CallId(3, 1, 1), REPLY, 1);
    calls.report(line, result);
    calls.report(line, result);

    assertThat(line.parcels).hasSize(1);
  }

  private static FromWorker.WriteEnded ended(int number) {
    return new FromWorker.WriteEnded(new CallId(3, 1, number), StandInLeader.WRITE, REPLY, 1);
  }

  private List<FromWorker> heardWithin(long millis) {
    line.heard.clear();
    for (long end = clock.get() + millis;
        clock.get() < end;
        clock.addAndGet(Uplink.HEARTBEAT_MILLIS)) {
      calls.reportDelays();
    }
    return line.heard;
  }

  private OpenCalls openCalls() {
    var caller =
        new Caller(
            new Http(new Bootstrap(), new Proxies(Map.of()), loop, clock::get),
            new Secrets(null, Map.of()),
            new McpCarrier(),
            new Originals(List.of(StandInLeader.TOKEN), _ -> {}),
            new OwnersRules(null),
            _ -> {},
            loop);
    return new OpenCalls(
        caller, loop, clock::get, new Stalls(loop, clock::get, () -> false), _ -> {});
  }

  /** Only plain messages pass. */
  private static final class FullLine implements Link {
    final List<FromWorker> heard = new ArrayList<>();
    final List<Parcel> parcels = new ArrayList<>();
    long plainBytes;

    @Override
    public Peer peer() {
      return new Peer("c0", NodeRole.COORDINATOR, "a", "1");
    }

    @Override
    public int format() {
      return Formats.NEWEST;
    }

    @Override
    public void send(byte[] message) {
      plainBytes += message.length;
      heard.add(((Uplink.Report) Codec.decode(message, Uplink.class)).message());
    }

    @Override
    public void send(Parcel parcel) {
      parcels.add(parcel);
    }

    @Override
    public void sendWithNext(byte[] message) {
      send(message);
    }

    @Override
    public boolean mayBeSlow() {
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
