package dev.forkline.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.coordinator.peers.Trio;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.Guard;
import dev.forkline.replication.GroupStatus;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node b holds shard 0, and a remembers its terms. */
class UsedTermsTest {
  private final NotingHost b = new NotingHost();
  private final Guard limitsOfB = limits();
  private final Trio trio = new Trio();

  UsedTermsTest() throws IOException {}

  @BeforeEach
  void connect() {
    b.hold(new GroupStatus(0, GroupStatus.Role.LEADER, "b", 1, 1, List.of(), true, null, Map.of()));
    UsedTerms.watch(trio.mesh("b"), b, limitsOfB::newestTerm);
    trio.pulse(30);
  }

  @AfterEach
  void close() {
    trio.close();
  }

  @Test
  void aLeaderWhoseTermHasGoneBackSkipsThoseThatWereUsed() {
    UsedTerms.watch(trio.mesh("a"), new NotingHost(), _ -> 0);
    trio.mesh("b").claim(0, 3);
    trio.mesh("b").claim(0, 4);
    trio.pulse(30);
    assertThat(b.notes).isEmpty();

    trio.mesh("b").claim(0, 3);
    trio.pulse(30);

    assertThat(b.notes).containsOnly("skip from 3 past 4");
  }

  @Test
  void soDoesOneThatLeadsInTheSameTermAfterARestart() {
    var a = new UsedTerms(trio.mesh("a"), new NotingHost(), _ -> 0);
    a.heard(new Peer("b", NodeRole.COORDINATOR, "z", "1"), Map.of(0, 4L));

    a.heard(new Peer("b", NodeRole.COORDINATOR, "z", "2"), Map.of(0, 4L));
    a.heard(new Peer("b", NodeRole.COORDINATOR, "z", "2"), Map.of(0, 5L));
    trio.pulse(1);

    assertThat(b.notes).containsExactly("skip from 4 past 4");
  }

  @Test
  void soDoesOneWhoseLostTermAWorkerHasToldAnotherNodeOf() {
    Guard limits = limits();
    UsedTerms.watch(trio.mesh("a"), new NotingHost(), limits::newestTerm);
    trio.mesh("b").claim(0, 3);
    limits.heardOf(0, 3);
    trio.pulse(30);
    assertThat(b.notes).isEmpty();

    limits.heardOf(0, 5);
    trio.pulse(30);

    assertThat(b.notes).containsOnly("skip from 3 past 5");
  }

  @Test
  void soDoesOneWhoseLostTermAWorkerHasToldItsOwnNodeOf() {
    trio.mesh("b").claim(0, 3);
    limitsOfB.heardOf(0, 5);
    trio.pulse(30);
    assertThat(b.notes).containsOnly("skip from 3 past 5");

    b.notes.clear();
    trio.mesh("b").claim(0, 6);
    trio.pulse(30);

    assertThat(b.notes).isEmpty();
  }

  private static Guard limits() {
    return new Guard(new LocalCatalog(() -> Formats.NEWEST, () -> true), 1, () -> {});
  }
}
