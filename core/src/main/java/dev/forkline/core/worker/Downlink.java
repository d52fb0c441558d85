package dev.forkline.core.worker;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** From a coordinator to a worker. */
public sealed interface Downlink {
  /** The same with its write withdrawn. It must still be sent, since it may fill a slot. */
  default Downlink withdrawn() {
    return switch (this) {
      case Order(ToWorker.Release release) -> new Order(release.withdrawn());
      case Packed(ToWorker.Release release, int slot) -> new Packed(release.withdrawn(), slot);
      case Order(ToWorker.GoWrite(var staged, var release)) ->
          new Order(new ToWorker.GoWrite(staged, release.withdrawn()));
      default -> this;
    };
  }

  /** From the leader of a shard. */
  record Order(ToWorker message) implements Downlink {}

  /**
   * An order as {@link OrderPacker} leaves it. If its tool's definition is null, that is the one in
   * the link's {@code slot}. Otherwise it goes there.
   */
  @Since(Formats.SECOND)
  record Packed(ToWorker message, int slot) implements Downlink {}

  /**
   * Every coordinator's advertised {@code host:port}, sent when a link opens and when they change.
   * A worker dials all that any list names, and drops those that the highest revision lacks.
   *
   * @param cluster the id of their cluster, if it is known
   * @param berths if set, a worker dials only those of them that its {@link LinkPlan} wants
   */
  record Coordinators(
      long revision,
      List<String> addresses,
      @Since(Formats.THIRD) @Nullable String cluster,
      @Since(Formats.SIXTH) @Nullable List<Berth> berths)
      implements Downlink {
    public Coordinators(long revision, List<String> addresses) {
      this(revision, addresses, null);
    }

    public Coordinators(long revision, List<String> addresses, @Nullable String cluster) {
      this(revision, addresses, cluster, null);
    }
  }

  /** One coordinator, as a worker chooses among them. */
  @Since(Formats.SIXTH)
  record Berth(String id, String region, String zone, boolean witness, String address) {}

  /** Asks a worker in the same place whether this other one has exited. */
  record Check(WorkerId worker) implements Downlink {}

  /**
   * Answers a draining worker's heartbeat: this coordinator will pick it no more, and leads these
   * shards, none of which has an open attempt that names it. Once every coordinator has answered
   * and every shard is named, the worker need not wait for intents that might be on their way.
   */
  record Clear(List<Integer> shards, int shardCount) implements Downlink {}

  /** The calls of an {@link Uplink.Calling} must make no further request. */
  @Since(Formats.THIRD)
  record Barred(String namespace, Json tool, String why) implements Downlink {}

  /** Goes ahead of a resend that must equal that attempt. */
  @Since(Formats.THIRD)
  record Compare(Uplink.Fingerprint fingerprint) implements Downlink {}

  /**
   * From the leader that ordered it, whose log now has its fingerprint. It leaves only after this.
   */
  @Since(Formats.THIRD)
  record GoAhead(CallId original) implements Downlink {}

  /**
   * For the fingerprints of writes: the first makes them, and any may have made an earlier one. It
   * precedes every order on a link. No token can be had from a key, and no backup holds one.
   */
  @Since(Formats.FOURTH)
  record DigestKeys(List<String> keys) implements Downlink {
    @Override
    public String toString() {
      return "the keys of digests";
    }
  }

  /**
   * Shows a pool's worker that its only link works, in answer to each heartbeat.
   *
   * @param asks if so, the worker is to send a heartbeat at once
   */
  @Since(Formats.FOURTH)
  record Echo(boolean asks) implements Downlink {}

  /**
   * Answers every second heartbeat of a worker that has told its {@link Uplink.Ties}.
   *
   * @param picked whether the leaders here may give it new calls
   * @param visit the coordinators that need a link to it
   */
  @Since(Formats.SIXTH)
  record Directions(boolean picked, ShardSet leads, List<String> visit) implements Downlink {}

  /** Times the way there and back, by the coordinator's monotonic clock. */
  @Since(Formats.SIXTH)
  record Ping(long sentAt) implements Downlink {}
}
