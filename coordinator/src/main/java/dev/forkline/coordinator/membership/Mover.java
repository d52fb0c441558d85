package dev.forkline.coordinator.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.Proposal;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Assignment;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Host;
import dev.forkline.replication.Log;
import dev.forkline.replication.Member;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  /** A newcomer can be sent a replica before its copy says why, but not by more than a lease. */
  private static final long STRAY_MILLIS = 6_000;

  private final Host host;
  private final Mesh mesh;
  private final MetadataCopy metadata;
  private final IntUnaryOperator liveWorkflows;
  private final Invitations invitations;
  private final BooleanSupplier deaf;
  private final ScheduledExecutorService thread = Threads.pool("mover", 1);
  private final Map<Integer, CompletableFuture<?>> steps = new HashMap<>();
  private final Map<Integer, Long> straySince = new HashMap<>();
  private final Map<String, Member> addresses = new HashMap<>();
  private long nextHandOverAt = Long.MIN_VALUE;

  /** {@code deaf} says that only other coordinators hear workers. */
  public Mover(
      Host host,
      Mesh mesh,
      MetadataCopy metadata,
      IntUnaryOperator liveWorkflows,
      Invitations invitations,
      BooleanSupplier deaf) {
    this.invitations = invitations;
    this.deaf = deaf;
    this.liveWorkflows = liveWorkflows;
    this.host = host;
    this.mesh = mesh;
    this.metadata = metadata;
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
      Topology topology = metadata.topology();
      if (topology == null || !(metadata.isCurrent() || hasDeparted(topology))) {
        straySince.clear();
        return;
      }
      for (Log log : host.logs()) {
        GroupStatus status = log.status();
        if (status.role() == GroupStatus.Role.LEADER && !steps.containsKey(log.group())) {
          lead(log, status, topology);
        }
        dropIfStray(log.group(), topology);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not move a replica, and will try again", e);
    }
  }

  /** From the nodes themselves, so that the metadata group can find a member that has moved. */
  private void learnAddresses() {
    for (Contact contact : mesh.contacts()) {
      if (!contact.member().equals(addresses.put(contact.id(), contact.member()))) {
        host.setAddress(contact.member());
      }
    }
  }

  private boolean hasDeparted(Topology topology) {
    return topology.removed().contains(mesh.self())
        && !topology.coordinators().containsKey(mesh.self());
  }

  private void lead(Log log, GroupStatus status, Topology topology) {
    int group = log.group();
    Assignment wanted = topology.group(group);
    String heir = heir(status, wanted);
    if (heir != null) {
      handOver(log, heir, wanted);
      return;
    }
    Set<String> members = status.members().stream().map(Member::id).collect(Collectors.toSet());
    if (wanted.moving() || !members.equals(Set.copyOf(wanted.members()))) {
      LOG.info("{} moves from {} to {}", Topology.nameOf(group), members, wanted.members());
      step(
          group,
          log.changeMembers(topology.members(group))
              .thenCompose(_ -> metadata.propose(new Proposal.Arrive(group, wanted.moves()))));
    }
  }

  /**
   * A busy shard waits for its heir's invitation, or for its turn if it must leave this node. One
   * that stands still here gains nothing by waiting.
   */
  private void handOver(Log log, String heir, Assignment wanted) {
    long now = ClusterClock.monotonicMillis();
    if (liveWorkflows.applyAsInt(log.group()) >= BUSY_WORKFLOWS && !deaf.getAsBoolean()) {
      boolean stays = wanted.members().contains(mesh.self());
      if (stays ? !invitations.isInvited(log.group()) : now < nextHandOverAt) {
        return;
      }
      nextHandOverAt = now + BUSY_HAND_OVER_MILLIS;
    }
    step(log.group(), log.transferLeadership(heir));
  }

  private @Nullable String heir(GroupStatus status, Assignment wanted) {
    Stream<String> heirs;
    boolean stalled = status.group() != Topology.METADATA && deaf.getAsBoolean();
    if (stalled || !wanted.members().contains(mesh.self())) {
      heirs = Stream.concat(Stream.of(wanted.leader()), inTurn(wanted.members(), status.group()));
    } else if (wanted.moving() || status.group() == Topology.METADATA) {
      heirs = Stream.of();
    } else {
      heirs = Stream.of(wanted.leader());
    }
    return heirs
        .filter(id -> status.members().stream().anyMatch(member -> member.id().equals(id)))
        .filter(id -> status.lag().getOrDefault(id, Long.MAX_VALUE) <= MAX_LAG_ENTRIES)
        .filter(id -> mesh.hasBeenFit(id, FIT_MILLIS))
        .findFirst()
        .orElse(null);
  }

  /** In an order that differs between groups, so that no one heir gets them all. */
  private Stream<String> inTurn(List<String> members, int group) {
    var others = new ArrayList<>(members);
    others.remove(mesh.self());
    Collections.rotate(others, group);
    return others.stream();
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

  private void dropIfStray(int group, Topology topology) throws IOException {
    long now = ClusterClock.monotonicMillis();
    Assignment wanted = topology.group(group);
    if (wanted.isHeldBy(mesh.self()) || wanted.moving()) {
      straySince.remove(group);
    } else if (now - straySince.computeIfAbsent(group, _ -> now) > STRAY_MILLIS) {
      straySince.remove(group);
      host.remove(group, topology.members(group));
      LOG.info("{} has left this node", Topology.nameOf(group));
    }
  }
}
