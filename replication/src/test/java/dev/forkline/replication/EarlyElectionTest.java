package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class EarlyElectionTest extends ClusterStory {
  private final AtomicInteger earlyPreVotes = new AtomicInteger();
  private final Set<String> timedOut = ConcurrentHashMap.newKeySet();
  private final Set<String> stoodEarly = ConcurrentHashMap.newKeySet();

  @Test
  void aFollowerThatAMajorityBacksStandsWithoutWaitingForItsTimer() throws Exception {
    foundWithVotersThatSay(true);

    cluster.await(
        "an early election",
        () -> {
          timedOut.clear();
          return suspectTheLeader() && !stoodEarly.isEmpty();
        });

    cluster.commit("after");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aFollowerThatNobodyBacksLeavesItsLeaderAlone() throws Exception {
    foundWithVotersThatSay(false);

    cluster.await("several refusals", () -> suspectTheLeader() && earlyPreVotes.get() >= 6);

    assertThat(stoodEarly).isEmpty();
  }

  @Test
  void aFollowerCanOverthrowALeaderThatEveryoneHearsAndNothingIsLost() throws Exception {
    foundWithVotersThatSay(false);
    String leader = cluster.leaders().getFirst();
    String heir = leader.equals("b") ? "c" : "b";

    cluster.await(
        "the overthrow",
        () -> {
          cluster.ledger(heir).log.overthrow(leader);
          return !cluster.leaders().isEmpty() && !cluster.leaders().contains(leader);
        });

    cluster.commit("after");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aFollowerOverthrowsNobodyWhileARivalStands() throws Exception {
    cluster.electionMillis = 2_000;
    cluster.found("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    var asked = new CompletableFuture<Void>();
    var candidates = ConcurrentHashMap.<String>newKeySet();
    // The leader does not hear of b's term, and b's calls for votes wait, as for a slow sync.
    cluster.wires.drop(call -> call.between("a", "b"));
    cluster.wires.add(
        (call, delivery) -> {
          if (call.isRealVote()) {
            candidates.add(call.from());
            asked.join();
          }
          return delivery.deliver();
        });

    try {
      cluster.await("b to stand", () -> overthrowsA("b") && candidates.contains("b"));
      cluster.assertStays("c holds back", () -> overthrowsA("c") && !candidates.contains("c"));
    } finally {
      asked.complete(null);
    }

    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
  }

  private boolean overthrowsA(String node) throws Exception {
    cluster.ledger(node).log.overthrow("a");
    return true;
  }

  private void foundWithVotersThatSay(boolean granted) throws Exception {
    cluster.electionMillis = 500;
    cluster.found("a", "b", "c");
    cluster.commit("before");
    cluster.wires.add(
        (call, delivery) -> {
          if (call.isRealVote()) {
            if (!timedOut.contains(call.from()) && earlyPreVotes.get() > 0) {
              stoodEarly.add(call.from());
            }
          } else if (call.request() instanceof Message.Vote) {
            if (Thread.currentThread().getName().equals("replica-task")) {
              earlyPreVotes.incrementAndGet();
              return new Message.Ballot(granted, 0, 0);
            }
            timedOut.add(call.from()); // A busy machine may cause a real election.
          }
          return delivery.deliver();
        });
  }

  private boolean suspectTheLeader() throws Exception {
    List<String> leaders = cluster.leaders();
    for (String leader : leaders) {
      cluster.ledger(leader.equals("b") ? "c" : "b").log.standAgainst(leader);
    }
    return !leaders.isEmpty();
  }

  @Test
  void aNodeThatStopsHandsNothingToOneThatOnlyRaftReaches() throws Exception {
    cluster.found("a", "b", "c");
    cluster.unheard.add("c");
    var told = new CopyOnWriteArrayList<String>();
    cluster.wires.add(
        (call, delivery) -> {
          if (call.from().equals("a") && call.request() instanceof Message.TakeOver) {
            told.add(call.to());
          }
          return delivery.deliver();
        });

    for (int i = 0; i < 8; i++) {
      cluster.lead("a");
      cluster.assertNothingLost("a", "b", "c");
      cluster.host("a").handOff();
    }

    assertThat(told).containsOnly("b");
  }
}
