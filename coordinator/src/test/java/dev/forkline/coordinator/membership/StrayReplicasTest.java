package dev.forkline.coordinator.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Member;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Node b holds a replica of shard 0, and its copy of the topology says that a alone should. */
class StrayReplicasTest {
  private static final Topology COPY =
      Topology.found("test", 1, 1, List.of(new Contact("a", "z", "a:1", "a:2")));

  private final NotingHost host = new NotingHost();
  private final Queue<CompletableFuture<List<Member>>> answers = new ArrayDeque<>();
  private final StrayReplicas strays =
      new StrayReplicas("b", host, _ -> answers.remove(), Runnable::run);

  private void watch(boolean ready) {
    var replica =
        new GroupStatus(0, GroupStatus.Role.FOLLOWER, "a", 1, 1, List.of(), ready, null, Map.of());
    strays.check(replica, COPY, 0);
    strays.check(replica, COPY, StrayReplicas.STRAY_MILLIS + 1);
  }

  @Test
  void itIsDeletedOnAProofFromAfterItStopped() {
    answers.addAll(List.of(completedFuture(COPY.members(0)), completedFuture(COPY.members(0))));

    watch(false);

    assertThat(host.notes).containsExactly("stop 0", "delete 0");
  }

  @Test
  void itRunsOnIfTheCopyLacksTheMoveThatTookItBack() {
    answers.add(completedFuture(List.of()));

    watch(false);

    assertThat(host.notes).isEmpty();
  }

  @Test
  void itIsKeptIfItWasTakenBackBeforeItHadStopped() {
    answers.addAll(List.of(completedFuture(COPY.members(0)), completedFuture(List.of())));

    watch(false);

    assertThat(host.notes).containsExactly("stop 0", "start 0");
  }

  @Test
  void itIsKeptIfNoAnswerComes() {
    answers.add(completedFuture(COPY.members(0)));
    answers.add(failedFuture(new UnavailableException("Nobody answers.")));

    watch(false);

    assertThat(host.notes).containsExactly("stop 0", "start 0");
  }

  @Test
  void oneThatOnlyLeadsItselfIsDeleted() {
    answers.addAll(List.of(completedFuture(COPY.members(0)), completedFuture(COPY.members(0))));
    var alone =
        new GroupStatus(
            0,
            GroupStatus.Role.LEADER,
            "b",
            1,
            1,
            List.of(new Member("b", "b:2")),
            true,
            null,
            Map.of());

    strays.check(alone, COPY, 0);
    strays.check(alone, COPY, StrayReplicas.STRAY_MILLIS + 1);

    assertThat(host.notes).containsExactly("stop 0", "delete 0");
  }

  @Test
  void oneThatItsLeaderCountsOnIsLeftAlone() {
    answers.addAll(List.of(completedFuture(COPY.members(0)), completedFuture(COPY.members(0))));

    watch(true);

    assertThat(host.notes).isEmpty();
  }
}
