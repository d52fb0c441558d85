package dev.forkline.core.worker;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.WorkflowKey;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Which coordinators a worker keeps a link to, in a cluster with too many to keep all.
 *
 * <p>Its <b>homes</b> give it calls. It tells them the shards that it is tied to, they tell it who
 * leads those, and it <b>visits</b> each of them. So a new leader gets a link of its own to every
 * worker that its predecessors have used, or could still use. Time is counted in beats, so that a
 * pause of this worker is not blamed on a coordinator.
 */
public final class LinkPlan {
  private static final int HOMES = 3;
  private static final int NEAR_HOMES = 2;

  /**
   * With no home, nobody can say that a new leader asks about a write. So it tries more at once.
   */
  private static final int HOMES_WHEN_STRANDED = 9;

  /** Short enough to find another home before a write's leader gives up on its sender. */
  private static final int SILENT_BEATS = 5;

  /**
   * While any coordinator answers, a silent home is no danger. It may only be busy with handshakes,
   * as one that has just joined is, and each stand-in would cost another.
   */
  private static final int PATIENT_BEATS = 30;

  private static final int VISIT_BEATS = 10;

  /**
   * A handshake costs as much as a minute or more of an idle link. So each dial within this time
   * keeps all links for a visit longer, and a worker that has dialled much has few left to dial.
   */
  private static final int RECENT_BEATS = 360;

  /** Well within a visit, so that a call which comes as one ends keeps it going. */
  private static final int REVIEW_BEATS = 4;

  private final String name;
  private final String region;
  private final String zone;
  private final Supplier<Stream<WorkflowKey>> remembered;
  private final Map<String, Long> silentSince = new TreeMap<>();
  private final Set<String> wanted = new TreeSet<>();

  /** Of each coordinator whose link is kept. */
  private final Map<String, Long> wantedAt = new TreeMap<>();

  private final Queue<Long> recentDials = new ArrayDeque<>();
  private List<String> ranked = List.of();
  private List<String> homes = List.of();
  private long beats;
  private long anyHeardAt;
  private final Map<String, Long> homesHeardAt = new TreeMap<>();

  /** The shards whose last known leader may give it calls. The next one must fence that off. */
  private ShardSet served = ShardSet.NONE;

  /** Those of the calls that it remembers. */
  private ShardSet held = ShardSet.NONE;

  /** Until then, any call would tie it to every shard. */
  private boolean knowsCount;

  public LinkPlan(
      String name, String region, String zone, Supplier<Stream<WorkflowKey>> remembered) {
    this.name = name;
    this.region = region;
    this.zone = zone;
    this.remembered = remembered;
  }

  /**
   * Two homes are near, and one is in another region, which outlasts theirs. A witness leads
   * nothing, so it comes last. A coordinator that comes or goes changes only the homes that it is
   * one of.
   */
  public void chooseAmong(List<Downlink.Berth> coordinators) {
    List<Downlink.Berth> all =
        coordinators.stream()
            .sorted(Comparator.comparing(Downlink.Berth::witness).thenComparingLong(this::rank))
            .toList();
    List<Downlink.Berth> leaders = all.stream().filter(it -> !it.witness()).toList();
    Stream<Downlink.Berth> near =
        leaders.stream()
            .filter(it -> it.region().equals(region))
            .sorted(Comparator.comparing(it -> !it.zone().equals(zone)))
            .limit(NEAR_HOMES);
    var regions = new HashSet<>(Set.of(region));
    Stream<Downlink.Berth> abroad = leaders.stream().filter(it -> regions.add(it.region()));
    ranked =
        Stream.of(near, abroad, all.stream())
            .flatMap(it -> it)
            .map(Downlink.Berth::id)
            .distinct()
            .toList();
    chooseHomes();
  }

  private long rank(Downlink.Berth coordinator) {
    return new SplittableRandom(((long) name.hashCode() << 32) + coordinator.id().hashCode())
        .nextLong();
  }

  public void heard(String coordinator, Downlink.Directions directions) {
    anyHeardAt = beats;
    if (homes.contains(coordinator)) {
      silentSince.put(coordinator, beats);
      homesHeardAt.put(coordinator, beats);
    }
    directions.visit().forEach(this::want);
    if (directions.picked()
        || homesHeardAt.values().stream().allMatch(at -> beats - at >= SILENT_BEATS)) {
      visit(coordinator);
    }
    ShardSet leads = directions.leads();
    if (leads.count() < served.count()) {
      return;
    }
    var next = new TreeSet<>(served.among(leads.count()).shards());
    boolean changed =
        directions.picked() ? next.addAll(leads.shards()) : next.removeAll(leads.shards());
    if (changed || !knowsCount || leads.count() > served.count()) {
      knowsCount = true;
      served = new ShardSet(leads.count(), List.copyOf(next));
      review();
    }
  }

  /** Due every {@link Uplink#HEARTBEAT_MILLIS}. */
  public void beat() {
    if (++beats % REVIEW_BEATS == 0 && knowsCount) {
      review();
    }
    chooseHomes();
    recentDials.removeIf(at -> beats - at >= RECENT_BEATS);
    wanted.removeIf(id -> beats - requireNonNull(wantedAt.get(id)) >= VISIT_BEATS);
    if (!isStranded()) {
      long keptBeats = (long) VISIT_BEATS * Math.max(1, recentDials.size());
      wantedAt.values().removeIf(at -> beats - at >= keptBeats);
    }
  }

  /** Those to dial. */
  public Set<String> wanted() {
    return wanted;
  }

  /** Whether a link that is there already should stay. */
  public boolean keeps(String coordinator) {
    return wantedAt.containsKey(coordinator);
  }

  /** What that coordinator is to know. */
  public Uplink.Ties ties(String coordinator) {
    var all = new TreeSet<>(served.shards());
    all.addAll(held.shards());
    return new Uplink.Ties(
        homes.contains(coordinator), new ShardSet(served.count(), List.copyOf(all)));
  }

  private void review() {
    var shards = new BitSet();
    remembered.get().forEach(workflow -> shards.set(workflow.shard(served.count())));
    held = new ShardSet(served.count(), shards.stream().boxed().toList());
  }

  /** A silent home stays one, and is dialled until it returns. The next in rank stands in. */
  private void chooseHomes() {
    int patience = isStranded() ? SILENT_BEATS : PATIENT_BEATS;
    long most = Math.min(ranked.size(), isStranded() ? mostWhileStranded() : Long.MAX_VALUE);
    int taken = 0;
    for (int alive = 0, needed = HOMES; alive < needed && taken < most; ) {
      alive +=
          beats - silentSince.computeIfAbsent(ranked.get(taken), _ -> beats) < patience ? 1 : 0;
      needed = ++taken == HOMES && alive == 0 ? HOMES_WHEN_STRANDED : needed;
    }
    homes = ranked.subList(0, taken);
    silentSince.keySet().retainAll(homes);
    homesHeardAt.keySet().retainAll(homes);
    homes.stream().limit(HOMES).forEach(this::visit);
    homes.forEach(this::want);
  }

  private boolean isStranded() {
    return beats - anyHeardAt >= SILENT_BEATS;
  }

  /** If so many are silent, they are more likely overloaded than out of reach. */
  private long mostWhileStranded() {
    long oneByOne = (beats - anyHeardAt) / SILENT_BEATS - 1;
    return Math.max(homes.size(), HOMES + HOMES_WHEN_STRANDED + oneByOne);
  }

  private void want(String coordinator) {
    if (!keeps(coordinator)) {
      recentDials.add(beats);
    }
    visit(coordinator);
  }

  /** Keeps a link for a few seconds more. */
  public void visit(String coordinator) {
    wanted.add(coordinator);
    wantedAt.put(coordinator, beats);
  }
}
