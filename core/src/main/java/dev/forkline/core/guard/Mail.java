package dev.forkline.core.guard;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.guard.servers.ServerMail;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that one node's guard has to tell another's at one moment. It may be lost or late.
 *
 * @param shards the count by which its keepers were chosen, if the cluster has grown
 */
public record Mail(
    Sender sender,
    List<Report> reports,
    List<Grant> grants,
    @Since(Formats.SECOND) @Nullable ServerMail servers,
    @Since(Formats.FOURTH) @Nullable Integer shards) {
  public Mail(
      Sender sender, List<Report> reports, List<Grant> grants, @Nullable ServerMail servers) {
    this(sender, reports, grants, servers, null);
  }

  /**
   * A node, and the shards that it led before the reports were made.
   *
   * @param life differs each time that the node starts
   * @param revision counts the changes to its seats
   */
  public record Sender(long life, long revision, List<Seat> seats) {}

  /**
   * The leadership of a shard.
   *
   * @param tookOver whether it counts every call that earlier leaders can have open, and has proved
   *     that it still leads since the newest keeper that it knows of began
   */
  public record Seat(int shard, long term, boolean tookOver) {
    boolean isSameAs(Seat other) {
      return shard == other.shard && term == other.term;
    }
  }

  /** Orders grants: by the term of the ledger's keeper, then as it made them. */
  public record Serial(long term, long number) {
    static final Serial NONE = new Serial(0, 0);

    boolean isAfter(Serial other) {
      return term != other.term ? term > other.term : number > other.number;
    }
  }

  /**
   * From a gate to the ledger.
   *
   * @param number orders one gate's reports
   * @param obeyed the latest grant that the gate has taken in
   * @param slots how many calls it may have open
   * @param disuse null while the node uses the tool
   */
  public record Report(
      ToolId tool,
      Quota quota,
      long number,
      Serial obeyed,
      int slots,
      Need need,
      List<Tokens> tokens,
      Signs signs,
      @Since(Formats.SECOND) @Nullable Disuse disuse) {
    boolean isWaiting() {
      return need.queued() > 0 || tokens.stream().anyMatch(each -> each.need().queued() > 0);
    }
  }

  /** How far a gate whose tool is not in use has come towards silence. */
  @Since(Formats.SECOND)
  public enum Disuse {
    /** It still has a share, or knows of a bucket that is not full, and goes on reporting. */
    HOLDING,
    /** It has neither, and reports again only when it is used or sent a grant. */
    RESTING
  }

  /**
   * What a gate wants of a limit.
   *
   * @param used what it cannot give back yet
   * @param oldest the rank of its next call: for a normal priority, when that workflow started
   * @param weight how much it has been asked for lately, guesses included
   * @param ranks how many of the queued calls are overdue, high, normal and low
   */
  public record Need(
      int used,
      int queued,
      long oldest,
      double weight,
      @Since(Formats.THIRD) @Nullable List<Integer> ranks) {
    static final Need NONE = new Need(0, 0, Long.MAX_VALUE, 0, null);

    static List<Integer> ranks(int[] tiers) {
      return Arrays.stream(tiers).boxed().toList();
    }

    /** The same, but for no spare share. */
    Need bare() {
      return new Need(used, queued, oldest, 0, ranks);
    }
  }

  /** A gate's tokens of one bucket, and how many it has given back since its last report. */
  public record Tokens(
      String key,
      int held,
      int returned,
      Need need,
      @Since(Formats.SECOND) @Nullable Unused unused) {}

  /**
   * Tokens that paid for no call, though a ledger may have counted them as spent.
   *
   * @param since the earliest time from which it may have
   */
  @Since(Formats.SECOND)
  public record Unused(int tokens, long since) {}

  /**
   * Whether a gate has refused guesses for want of a place since its last report. Release 0.1 reads
   * {@code samples} too, so an empty list is sent.
   */
  public record Signs(int guessesHeld, List<Sample> samples) {}

  /** What release 0.1 sends of a tool's latency. It is passed over. */
  public record Sample(double open, double millis) {}

  /**
   * From the ledger to a gate.
   *
   * @param lease null asks for a report, and changes nothing else
   */
  public record Grant(ToolId tool, Quota quota, Serial serial, @Nullable Lease lease) {}

  /**
   * A gate's share of a tool.
   *
   * @param life of the node that it is for
   * @param revision of that node's seats, as the ledger knew them
   * @param slots how many calls it may have open
   * @param guessSlots it may start a guess while it has fewer open than this
   * @param elsewhere calls that the other nodes have open
   * @param countedRevision as of this revision of its seats, others count the calls it left open
   * @param fullAt when buckets will be full again, for whoever keeps the ledger next
   */
  public record Lease(
      long life,
      long revision,
      long until,
      int slots,
      int guessSlots,
      int elsewhere,
      long countedRevision,
      List<Transfer> transfers,
      Map<String, Long> fullAt,
      Finding finding) {
    /** From when a later keeper may have counted its tokens as spent. */
    long date() {
      return until - Pacing.LEASE_MILLIS;
    }
  }

  /**
   * Tokens for a gate, or if negative, tokens to give back.
   *
   * @param reserve how many of its tokens it must keep from guesses
   */
  public record Transfer(String key, int tokens, int reserve) {}

  /** Release 0.1 needs one in each lease. This one says that no limit was found. */
  public record Finding(int limit, Baseline baseline) {
    static final Finding NONE = new Finding(0, new Baseline(0));
  }

  /** Part of a {@link Finding}. */
  public record Baseline(long samples) {}
}
