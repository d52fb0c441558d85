package dev.forkline.coordinator.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.health.HealthMonitor;
import dev.forkline.coordinator.health.Shedding;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.Proposal;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Assignment;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.LeadRank;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Host;
import dev.forkline.replication.Log;
import dev.forkline.replication.Member;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this node's replicas with the topology, again and again, and takes the next step towards
 * it. It keeps no plan, so any node may stop at any point of a move.
 */
public final class Mover implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Mover.class);
  private static final long EVERY_MILLIS = 250;

  /** A node that has only just come back may go again, and its workers are still dialling it. */
  private static final long FIT_MILLIS = 1_500;

  private static final int BUSY_WORKFLOWS = 20;
  private static final long BUSY_HAND_OVER_MILLIS = 1_500;
  private static final long MAX_LAG_ENTRIES = 8;
  private static final long PAUSE_AFTER_FAILURE_MILLIS = 2_000;

  private final Host host;
  private final Mesh mesh;
  private final MetadataCopy metadata;
  private final IntUnaryOperator liveWorkflows;
  private final LeadRequests leadRequests;
  private final HealthMonitor health;
  private final StrayReplicas strays;
  private final BooleanSupplier mayLead;
  private final ScheduledExecutorService thread = Threads.pool("mover", 1);
  private final Map<Integer, CompletableFuture<?>> steps = new HashMap<>();
  private final Map<Integer, String> heirs = new HashMap<>();

  /** Of the steps that change a group's members, the move that each serves. */
  private final Map<Integer, Long> moves = new HashMap<>();

  private final Map<String, Member> addresses = new HashMap<>();
  private long nextHandOverAt = Long.MIN_VALUE;

  /** {@code mayLead} is false while this node, however healthy, must lead no shard. */
  public Mover(
      Host host,
      Mesh mesh,
      MetadataCopy metadata,
      IntUnaryOperator liveWorkflows,
      LeadRequests leadRequests,
      HealthMonitor health,
      BooleanSupplier mayLead) {
    this.leadRequests = leadRequests;
    this.health = health;
    this.mayLead = mayLead;
    this.liveWorkflows = liveWorkflows;
    this.host = host;
    this.mesh = mesh;
    this.metadata = metadata;
    strays =
        new StrayReplicas(
            mesh.self(),
            host,
            new Departures(mesh, metadata)::successors,
            drop -> Thread.ofPlatform().daemon().name("stray").start(drop));
  }

  public void start() {
    thread.scheduleWithFixedDelay(this::compare, 0, EVERY_MILLIS, MILLISECONDS);
  }

  @Override
  public void close() {
    thread.close();
  }

  private void compare() {
    try {
      learnAddresses();
      steps.values().removeIf(CompletableFuture::isDone);
      heirs.keySet().retainAll(steps.keySet());
      moves.keySet().retainAll(steps.keySet());
      Topology topology = metadata.topology();
      if (topology == null) {
        return;
      }
      // A copy that is not current is good enough to find an heir in, and for nothing else.
      boolean current = metadata.isCurrent() || hasDeparted(topology);
      for (Log log : host.logs()) {
        if (topology.hasSuperseded(log)) {
          host.supersede(topology.groupName(log.group()));
          continue;
        }
        if (!topology.isFounded(log.group())) {
          continue;
        }
        GroupStatus status = log.status();
        if (status.role() == GroupStatus.Role.LEADER) {
          advance(log, status, topology, current);
        }
        if (current) {
          strays.check(status, topology, ClusterClock.monotonicMillis());
        } else {
          strays.forget();
        }
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not move a replica, and will try again", e);
    }
  }

  /** A newcomer may take any time to catch up, so that step gives way to a more urgent one. */
  private void advance(Log log, GroupStatus status, Topology topology, boolean current) {
    int group = log.group();
    Long move = moves.get(group);
    boolean free =
        !steps.containsKey(group) || (move != null && move != topology.group(group).moves());
    boolean urgent = move != null && mustGoAtOnce(group, topology);
    if ((free || urgent) && !shed(log, status, topology) && free && current) {
      lead(log, status, topology);
    }
  }

  private boolean mustGoAtOnce(int group, Topology topology) {
    return shedding(group) == Shedding.ALL
        || (topology.coordinators().containsKey(mesh.self())
            && topology.coordinator(mesh.self()).isWitness());
  }

  private Shedding shedding(int group) {
    return mayLead.getAsBoolean() || group == Topology.METADATA ? health.shedding() : Shedding.ALL;
  }

  /** From the nodes themselves, so that the metadata group can find a member that has moved. */
  private void learnAddresses() {
    for (Contact contact : mesh.contacts(metadata.topology())) {
      if (!contact.member().equals(addresses.put(contact.id(), contact.member()))) {
        host.setAddress(contact.member());
      }
    }
  }

  private boolean hasDeparted(Topology topology) {
    return topology.removed().contains(mesh.self())
        && !topology.coordinators().containsKey(mesh.self());
  }

  /**
   * Gives a group away if this node is sick or much the fullest, has to leave it, is outranked, or
   * has more than its share of an absent node's shards. Returns whether the group is on its way.
   */
  private boolean shed(Log log, GroupStatus status, Topology topology) {
    Assignment wanted = topology.group(log.group());
    Shedding shedding = shedding(log.group());
    boolean leaves = !wanted.members().contains(mesh.self());
    boolean mustGo = shedding == Shedding.ALL || leaves;
    boolean atOnce = mustGoAtOnce(log.group(), topology);
    LeadRank rank = topology.leadRank(mesh.self());
    Predicate<String> outranks = id -> topology.leadRank(id).isBefore(rank);
    Predicate<String> suits;
    if (mustGo) {
      suits = _ -> true;
    } else if (atOnce || yieldsByRank(log, status, wanted, outranks)) {
      suits = outranks;
    } else if (shedding == Shedding.SOME) {
      suits = health::hasRoom;
    } else if (isBusy(log) && standsIn(wanted)) {
      long here = shardsOf(mesh.self(), topology);
      suits = id -> health.hasRoom(id) && shardsOf(id, topology) + 1 < here;
    } else if (isBusy(log) && health.finding().vitals().strained()) {
      var here = LeadLoad.of(mesh.self(), topology, mesh, health);
      suits =
          id -> health.hasRoom(id) && here.isRelievedBy(LeadLoad.of(id, topology, mesh, health));
    } else {
      return false;
    }
    // A sick node cannot wait for a steady heir: it counts that time in pulses, which all but stop.
    long fitMillis = atOnce ? 0 : FIT_MILLIS;
    String heir =
        wanted.members().stream()
            .filter(id -> canInherit(id, status, fitMillis) && suits.test(id))
            .filter(id -> mustGo || atOnce || isQuickToInherit(id, status))
            .filter(id -> mustGo || !rank.isBefore(topology.leadRank(id)))
            .min(
                Comparator.comparing(topology::leadRank)
                    .thenComparing(health.disks().quickestFirst(others(wanted)))
                    .thenComparing(id -> !mesh.hasBeenFit(id, FIT_MILLIS))
                    .thenComparing(id -> !id.equals(wanted.leader()))
                    .thenComparingLong(id -> shardsOf(id, topology)))
            .orElse(null);
    if (heir == null) {
      return false;
    }
    // A shard that stands still here gains nothing by waiting for its turn.
    if (!atOnce && isBusy(log)) {
      long now = ClusterClock.monotonicMillis();
      if (now < nextHandOverAt) {
        return leaves;
      }
      nextHandOverAt = now + BUSY_HAND_OVER_MILLIS;
    }
    handOver(log, heir);
    return true;
  }

  /** The leader that the topology names takes a shard at its own pace, if it can. */
  private boolean yieldsByRank(
      Log log, GroupStatus status, Assignment wanted, Predicate<String> outranks) {
    return !goesToItsLeader(log, status, wanted)
        && wanted.members().stream()
            .anyMatch(id -> outranks.test(id) && canInherit(id, status, FIT_MILLIS));
  }

  private boolean goesToItsLeader(Log log, GroupStatus status, Assignment wanted) {
    return !wanted.moving()
        && log.group() != Topology.METADATA
        && canInherit(wanted.leader(), status, FIT_MILLIS);
  }

  private void lead(Log log, GroupStatus status, Topology topology) {
    int group = log.group();
    Assignment wanted = topology.group(group);
    if (status.members().size() == 1 && !wanted.isHeldBy(mesh.self())) {
      return; // The group has gone on without it, and must not be sent its log.
    }
    if (goesToItsLeader(log, status, wanted)) {
      if ((!isBusy(log) || leadRequests.isInvited(group))
          && isQuickToInherit(wanted.leader(), status)) {
        handOver(log, wanted.leader());
      }
      return;
    }
    Set<String> members = status.members().stream().map(Member::id).collect(Collectors.toSet());
    if (wanted.moving() || !members.equals(Set.copyOf(wanted.members()))) {
      LOG.info("{} moves from {} to {}", Topology.nameOf(group), members, wanted.members());
      moves.put(group, wanted.moves());
      step(
          group,
          log.changeMembers(topology.members(group))
              .thenCompose(_ -> metadata.propose(new Proposal.Arrive(group, wanted.moves()))));
    }
  }

  private void handOver(Log log, String heir) {
    heirs.put(log.group(), heir);
    moves.remove(log.group());
    step(log.group(), log.transferLeadership(heir));
  }

  private List<String> others(Assignment wanted) {
    return wanted.members().stream().filter(id -> !id.equals(mesh.self())).toList();
  }

  /** On slow disks, a hand-over that can wait would turn a slow shard into one that stands. */
  private boolean isQuickToInherit(String heir, GroupStatus status) {
    return health.disks().allowAHandOver(heir, status.members().stream().map(Member::id).toList());
  }

  private boolean standsIn(Assignment wanted) {
    return !wanted.leader().equals(mesh.self()) && !mesh.hasBeenFit(wanted.leader(), 0);
  }

  private boolean isBusy(Log log) {
    return liveWorkflows.applyAsInt(log.group()) >= BUSY_WORKFLOWS;
  }

  /** A node that hears no peer cannot tell who is fit, but any that follows its log does better. */
  private boolean canInherit(String id, GroupStatus status, long fitMillis) {
    boolean blind = !metadata.isCurrent() && mesh.live().size() == 1;
    return status.members().stream().anyMatch(member -> member.id().equals(id))
        && status.lag().getOrDefault(id, Long.MAX_VALUE) <= MAX_LAG_ENTRIES
        && (blind || mesh.hasBeenFit(id, fitMillis));
  }

  /** Those that it leads, or is being handed. */
  private long shardsOf(String id, Topology topology) {
    return IntStream.range(0, topology.shards())
        .filter(shard -> id.equals(heirs.getOrDefault(shard, mesh.leader(shard))))
        .count();
  }

  private void step(int group, CompletableFuture<?> step) {
    steps.put(
        group,
        step.exceptionallyComposeAsync(
            failure -> {
              LOG.info(
                  "{} could not move, and will try again: {}",
                  Topology.nameOf(group),
                  UnavailableException.reason(failure));
              return completedFuture(null);
            },
            CompletableFuture.delayedExecutor(PAUSE_AFTER_FAILURE_MILLIS, MILLISECONDS)));
  }
}
