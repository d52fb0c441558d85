package dev.forkline.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.peers.Trio;
import dev.forkline.replication.GroupStatus;
import dev.forkline.transport.Peer;
import dev.forkline.transport.Role;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node b holds shard 0, and a remembers its terms. */
class UsedTermsTest {
  private final NotingHost b = new NotingHost();
  private final Trio trio = new Trio();

  UsedTermsTest() throws IOException {}

  @BeforeEach
  void connect() {
    b.hold(new GroupStatus(0, GroupStatus.Role.LEADER, "b", 1, 1, List.of(), true, null, Map.of()));
    UsedTerms.watch(trio.mesh("b"), b);
    trio.pulse(30);
  }

  @AfterEach
  void close() {
    trio.close();
  }

  @Test
  void aLeaderWhoseTermHasGoneBackSkipsThoseThatWereUsed() {
    UsedTerms.watch(trio.mesh("a"), new NotingHost());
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
    var a = new UsedTerms(trio.mesh("a"), new NotingHost());
    a.heard(new Peer("b", Role.COORDINATOR, "z", "1"), Map.of(0, 4L));

    a.heard(new Peer("b", Role.COORDINATOR, "z", "2"), Map.of(0, 4L));
    a.heard(new Peer("b", Role.COORDINATOR, "z", "2"), Map.of(0, 5L));
    trio.pulse(1);

    assertThat(b.notes).containsExactly("skip from 4 past 4");
  }
}
