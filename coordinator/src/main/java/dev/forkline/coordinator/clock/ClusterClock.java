package dev.forkline.coordinator.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Epoch milliseconds that no one machine's wall clock can move. Time is monotonic, and is drawn
 * towards the peers' median. It jumps forward to the wall clocks of a majority, since all nodes may
 * have slept, and never follows them back.
 *
 * <p>A node that starts takes the time of the running cluster. When all start together, they take
 * the median of their wall clocks. Either way, a minority of wrong clocks changes nothing. If too
 * few answer for that, and they disagree, they need a witness: the time that they last saved, or
 * their workers' clocks.
 *
 * <p>A clock that is proved to be behind runs a little fast, or jumps if it is far behind. One that
 * is proved to be ahead stands still until the others reach it, and decides nothing while they are
 * far off. A delay proves neither.
 */
public final class ClusterClock {
  /** What timers and key windows allow for. The part beyond our own limits is for the network. */
  public static final long MAX_SKEW_MILLIS = 400;

  /** A clock this close to the median is left alone. */
  private static final long CLOSE_MILLIS = 50;

  /** A clock that is further ahead than this decides nothing. */
  private static final long MAX_LEAD_MILLIS = 100;

  /** A jump cuts this node's timers short, so a clock that is less far behind makes none. */
  private static final long MAX_LAG_MILLIS = 200;

  /** A clock that is a little behind gains one millisecond in this many. */
  private static final long SLEW_MILLIS = 1_000;

  /** A wall clock this near to the others is kept at a start, since their readings come late. */
  private static final long NEAR_MILLIS = 200;

  /** How long a start waits for a majority that agrees, before it settles for those it has. */
  private static final long PATIENCE_MILLIS = 10_000;

  /** How long decisions wait to hear whether the others' wall clocks have jumped too. */
  private static final long VOTE_MILLIS = 500;

  /** Readings kept of each peer. A delayed one looks slow, so the fastest of them counts. */
  private static final int READINGS = 16;

  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

  /** One coordinator's clock, as it tells the others. */
  public record Reading(
      long millis,
      boolean agreed,
      @Since(Formats.FOURTH) @Nullable Long wallMillis,
      @Since(Formats.FOURTH) @Nullable Jumps jumps) {}

  private record Offsets(Deque<Long> recent, boolean agreed) {}

  private final LongSupplier monotonicMillis;
  private final Map<String, Offsets> peers = new HashMap<>();
  private volatile long offset;
  private volatile boolean agreed;
  private long slewedAt;
  private long waitingSince = Long.MAX_VALUE;
  private @Nullable Long recalled;
  private WorkerClocks witnesses = WorkerClocks.NONE;
  private long witnessedAt;

  /** How the clocks differ, in words, while nothing tells which of them is right. */
  private volatile @Nullable String tie;

  private volatile long standsAt = Long.MIN_VALUE;

  /** Null until the cluster's format lets nodes tell each other their wall clocks. */
  private volatile @Nullable WallVotes walls;

  private volatile Jumps jumps = Jumps.NONE;
  private volatile CompletableFuture<Boolean> vote = CompletableFuture.completedFuture(false);
  private int holders = Integer.MAX_VALUE;

  public ClusterClock(long wallMillis, LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
    slewedAt = monotonicMillis.getAsLong();
    offset = wallMillis - slewedAt;
  }

  /** Reads this machine's two clocks together: time that passed between them would be lost. */
  public static ClusterClock ofThisMachine() {
    LongSupplier monotonic = ClusterClock::monotonicMillis;
    return new ClusterClock(System.currentTimeMillis(), monotonic);
  }

  /** This machine's monotonic clock, for time-outs and leases. */
  public static long monotonicMillis() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  /** Once the time has been agreed, it never goes back by more than a millisecond. */
  public long now() {
    return Math.max(clusterMillis(), standsAt);
  }

  /** While it is not, nothing may be decided by this clock. */
  public boolean isAgreed() {
    return agreed && leadMillis() <= MAX_LEAD_MILLIS;
  }

  /** In words for an operator, while {@link #isAgreed} is false. */
  public String whyNotAgreed() {
    if (agreed) {
      return "Its clock is %d ms ahead of its peers', and waits for them. A restart takes their time at once."
          .formatted(leadMillis());
    }
    return tie == null
        ? "The coordinators have not agreed on the time yet. Start those that are down."
        : tie + " Set any that is wrong, or start a coordinator or a worker on another machine.";
  }

  public synchronized Reading read() {
    WallVotes votes = walls;
    return new Reading(
        clusterMillis(),
        agreed,
        votes == null ? null : Long.valueOf(monotonicMillis.getAsLong() + votes.own()),
        jumps());
  }

  /** From now on, this machine's wall clock has a vote. */
  public synchronized void voteWith(LongSupplier wallMillis) {
    if (walls == null) {
      walls = new WallVotes(wallMillis, monotonicMillis);
    }
  }

  /**
   * Call it before deciding anything by this clock. If this machine's wall clock has just jumped,
   * it waits a moment to hear whether most have.
   */
  public void settle() {
    WallVotes votes = walls;
    if (votes != null && votes.ownHasJumped()) {
      followWalls();
    }
    var _ = vote.join();
  }

  public long leadOverWallsMillis() {
    return lead().millis();
  }

  public Lead lead() {
    return jumps.lead();
  }

  /** The time since which so much has passed, leaving out the jumps. */
  public long before(long now, long millis) {
    return jumps.before(now, millis);
  }

  /** Null if the time has never parted from its wall clocks. */
  public @Nullable Jumps jumps() {
    return jumps.equals(Jumps.NONE) ? null : jumps;
  }

  synchronized void recall(Jumps saved) {
    jumps = jumps.and(saved);
  }

  public synchronized void heard(String peer, Reading reading) {
    if ((reading.agreed() || !agreed) && reading.jumps() != null) {
      jumps = jumps.and(reading.jumps());
    }
    Offsets offsets = peers.get(peer);
    if (offsets == null || offsets.agreed() != reading.agreed()) {
      offsets = new Offsets(new ArrayDeque<>(), reading.agreed());
      peers.put(peer, offsets);
    }
    if (offsets.recent().size() == READINGS) {
      offsets.recent().removeFirst();
    }
    offsets.recent().add(reading.millis() - monotonicMillis.getAsLong());
    if (agreed && offsets.recent().getLast() - offset > MAX_LAG_MILLIS) {
      catchUp(); // This machine may have been suspended, so the next pulse is too late.
    }
    if (walls != null) {
      walls.heard(peer, reading);
      if (!vote.isDone()) {
        followWalls();
      }
    }
  }

  /** Whether the peers' readings, which come late, are mostly behind this clock. */
  public synchronized boolean looksAhead() {
    return agreed && offset - medianWithOwn(offsets(true)) > CLOSE_MILLIS;
  }

  /** Takes readings that were made after {@code askedAt}, on the monotonic clock. */
  public synchronized void answered(long askedAt, Map<String, Reading> answers) {
    var latest = new ArrayList<Long>();
    peers.forEach(
        (peer, heard) -> {
          Reading answer = answers.get(peer);
          if (heard.agreed()) {
            latest.add(answer == null || !answer.agreed() ? offset : answer.millis() - askedAt);
          }
        });
    long median = medianWithOwn(latest);
    Long wall = walls == null ? null : walls.offsetOfMost(jumps.keptLead(), voters());
    if (wall != null && wall - median > WallVotes.TOLERANCE_MILLIS) {
      return; // This node has only jumped first.
    }
    if (offset - median > CLOSE_MILLIS) {
      standsAt = now();
      offset = median;
    }
  }

  public synchronized void forget(String peer) {
    peers.remove(peer);
    if (walls != null) {
      walls.forget(peer);
    }
  }

  /** Takes a time that the cluster had reached before this start. */
  public synchronized void recall(long millis) {
    recalled = millis;
  }

  /** That time, or 0. It lies ahead if a lead has since been ended. */
  public synchronized long reachedBeforeStart() {
    return recalled == null ? 0 : recalled;
  }

  /**
   * Takes what the wall clocks say now, which counts only for a tie.
   *
   * @param own this machine's, which may have been set since the start
   */
  public synchronized void witness(long own, WorkerClocks workers) {
    long at = monotonicMillis.getAsLong();
    witnesses = workers;
    witnessedAt = at;
    if (!agreed && tie != null && Math.abs(own - at - offset) > NEAR_MILLIS) {
      offset = own - at;
    }
  }

  /**
   * Called several times a second.
   *
   * @param coordinators how many hold replicas, and so are worth waiting for
   */
  public synchronized void align(int coordinators) {
    holders = coordinators;
    List<Long> running = offsets(true);
    if (agreed) {
      catchUp();
    } else if (running.isEmpty()) {
      startTogether(coordinators);
    } else {
      agreeOn(sorted(running).get(running.size() / 2));
    }
    followWalls();
  }

  private synchronized void followWalls() {
    WallVotes votes = walls;
    if (votes == null) {
      return;
    }
    if (votes.ownHasJumped() && vote.isDone()) {
      vote = new CompletableFuture<Boolean>().completeOnTimeout(false, VOTE_MILLIS, MILLISECONDS);
    }
    votes.readOwn();
    Long wall = agreed ? votes.offsetOfMost(jumps.keptLead(), voters()) : null;
    if (wall != null && wall - offset > WallVotes.TOLERANCE_MILLIS) {
      jumpTo(wall);
    }
    if (votes.own() + jumps.keptLead() - offset <= WallVotes.TOLERANCE_MILLIS) {
      vote.complete(true);
    }
    Long seen = agreed ? votes.leadOverMost(offset, voters()) : null;
    // Peers that have yet to follow a jump show less than the lead that is kept.
    long lead = seen == null ? lead().millis() : Math.max(seen, jumps.keptLead());
    if (Math.abs(lead - lead().millis()) > WallVotes.TOLERANCE_MILLIS) {
      long millis = lead > WallVotes.TOLERANCE_MILLIS ? Math.round(lead / 1000.0) * 1000 : 0;
      jumps = jumps.with(new Lead(Math.max(clusterMillis(), lead().since() + 1), millis));
    }
  }

  private void jumpTo(long wall) {
    // If only this machine has slept, the cluster has lived through that time.
    long lived = offsets(true).stream().reduce(offset, Math::max);
    long at = monotonicMillis.getAsLong();
    if (wall - lived > WallVotes.TOLERANCE_MILLIS) {
      jumps = jumps.with(new Jumps.Span(at + lived, at + wall));
    }
    LOG.warn("Most wall clocks are {} ms ahead, so the time jumps to them.", wall - offset);
    offset = wall;
  }

  private int voters() {
    return Math.max(holders, peers.size() + 1);
  }

  private void startTogether(int coordinators) {
    long at = monotonicMillis.getAsLong();
    // The others are dialled only once the metadata has named them, which may be long after the
    // start.
    waitingSince = Math.min(waitingSince, at);
    List<Long> all = offsets(false);
    all.add(offset);
    all.sort(null);
    long median = all.get((all.size() - 1) / 2);
    long near = all.stream().filter(other -> Math.abs(other - median) <= NEAR_MILLIS).count();
    boolean outvotesOne = near >= 2 || all.size() >= 3;
    long waited = at - waitingSince;
    int voters = Math.max(coordinators, all.size());
    boolean sound = near == all.size() || liesBetweenRightClocks(median, all, voters);
    if (near > voters / 2
        || (outvotesOne && sound && (all.size() >= coordinators || waited >= PATIENCE_MILLIS))) {
      resumeFrom(median);
    } else if (all.size() > 1 && waited >= (recalled == null ? 2 : 1) * PATIENCE_MILLIS) {
      // A node that recalls a time is the better judge, so it goes first.
      settleTie(at, all);
    }
  }

  /** The wrong clocks are a minority of all, but may be most of those that answer. */
  private static boolean liesBetweenRightClocks(long median, List<Long> heard, int voters) {
    int mostWrong = (voters - 1) / 2;
    return heard.stream().filter(other -> other <= median + NEAR_MILLIS).count() > mostWrong
        && heard.stream().filter(other -> other >= median - NEAR_MILLIS).count() > mostWrong;
  }

  /** It is never guessed: a slow clock swallows pages, and a fast one repeats them. */
  private void settleTie(long at, List<Long> sorted) {
    String differ =
        "Only %s coordinators answer, and their clocks differ by %d ms."
            .formatted(
                sorted.size() == 2 ? "two" : sorted.size(), sorted.getLast() - sorted.getFirst());
    for (long one : sorted) {
      if (sorted.stream().allMatch(other -> holdsAgainst(one, other, at))) {
        LOG.warn(
            "{} The cluster takes the one that is {} ms from this node's. Set the others.",
            differ,
            one - offset);
        resumeFrom(one);
        return;
      }
    }
    boolean news = tie == null;
    tie = differ;
    if (news) {
      LOG.error("The cluster waits. {}", whyNotAgreed());
    }
  }

  private boolean holdsAgainst(long one, long other, long at) {
    long earlier = Math.min(one, other);
    long later = Math.max(one, other);
    long lastRun = recalled == null ? Long.MIN_VALUE : recalled - lead().millis();
    boolean past = at + earlier < lastRun && at + later >= lastRun;
    long favour = past ? 1 : witnesses.favour(witnessedAt + earlier, witnessedAt + later);
    return favour == 0 ? later - earlier <= MAX_SKEW_MILLIS : one == (favour > 0 ? later : earlier);
  }

  private void resumeFrom(long wallOffset) {
    long at = monotonicMillis.getAsLong();
    agreeOn(jumps.resumedAt(at + wallOffset) - at);
  }

  private void agreeOn(long theirs) {
    if (Math.abs(theirs - offset) > NEAR_MILLIS) {
      offset = theirs;
    }
    jumps = jumps.until(clusterMillis() + WallVotes.TOLERANCE_MILLIS);
    agreed = true;
  }

  private void catchUp() {
    long median = medianWithOwn(offsets(true));
    long own = offset;
    long at = monotonicMillis.getAsLong();
    if (median - own > MAX_LAG_MILLIS) {
      offset = median;
    } else if (median - own > CLOSE_MILLIS && at - slewedAt >= SLEW_MILLIS) {
      offset = own + 1;
      slewedAt = at;
    }
  }

  /** Of two in the middle, the later: a running clock can lose much time, but gain only little. */
  private long medianWithOwn(List<Long> others) {
    others.add(offset);
    return sorted(others).get(others.size() / 2);
  }

  private long clusterMillis() {
    return monotonicMillis.getAsLong() + offset;
  }

  private long leadMillis() {
    long cluster = clusterMillis();
    return Math.max(cluster, standsAt) - cluster;
  }

  private List<Long> offsets(boolean ofAgreed) {
    return peers.values().stream()
        .filter(peer -> peer.agreed() == ofAgreed)
        .map(peer -> Collections.max(peer.recent()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static List<Long> sorted(List<Long> values) {
    return values.stream().sorted().toList();
  }
}
