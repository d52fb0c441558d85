package dev.forkline.coordinator.pools;

import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What passes between a gateway and the other coordinators. */
final class GatewayMail {
  /**
   * A worker that is linked to a gateway.
   *
   * @param linkedAt on the worker's clock, which tells the newest of its links
   * @param clockOffset added to the gateway's monotonic clock, it gives a time that the worker's
   *     has passed
   * @param stages set if it and the cluster know how to stage calls
   */
  @Since(Formats.FOURTH)
  record Member(
      WorkerId id,
      long linkedAt,
      long clockOffset,
      boolean draining,
      @Since(Formats.SIXTH) @Nullable Boolean stages) {}

  /**
   * What has changed among a gateway's workers, which may be nothing.
   *
   * @param life tells one start of the gateway from the next
   * @param number counts the rolls that have had changes
   * @param sentAt on the gateway's monotonic clock
   * @param shed whether it has sent those that are {@code gone} away, for a trouble of its own
   */
  @Since(Formats.FOURTH)
  record Roll(
      long life, long number, long sentAt, List<Member> linked, List<WorkerId> gone, boolean shed) {
    boolean hasChanges() {
      return !linked.isEmpty() || !gone.isEmpty();
    }
  }

  /** {@code holds} is the sender's {@link PoolTrust#holdsMark}, from before its last look. */
  @Since(Formats.FOURTH)
  record Order(WorkerId worker, Downlink message, long holds) {}

  @Since(Formats.FOURTH)
  record Report(WorkerId worker, Uplink message) {}

  @Since(Formats.FOURTH)
  record Probe(WorkerId worker) {}

  @Since(Formats.FOURTH)
  record Nothing() {}

  static final PeerTopic<Roll> ROLL = new PeerTopic<>("gateway-roll", Roll.class);
  static final PeerQuestion<Nothing, Roll> WHOLE_ROLL =
      new PeerQuestion<>("gateway-whole-roll", Nothing.class, Roll.class);
  static final PeerTopic<Order> ORDER = new PeerTopic<>("pool-order", Order.class);

  /** A large frame may be dropped, and only a question tells its sender so. */
  static final PeerQuestion<Order, Nothing> LARGE_ORDER =
      new PeerQuestion<>("large-pool-order", Order.class, Nothing.class);

  static final PeerTopic<Report> REPORT = new PeerTopic<>("pool-report", Report.class);

  /** It is answered once what it leads to is committed, and the gateway then lets another in. */
  static final PeerQuestion<Report, Nothing> LARGE_REPORT =
      new PeerQuestion<>("large-pool-report", Report.class, Nothing.class);

  /** It is answered when the worker is next heard. */
  static final PeerQuestion<Probe, Nothing> PROBE =
      new PeerQuestion<>("pool-probe", Probe.class, Nothing.class);

  private GatewayMail() {}
}
