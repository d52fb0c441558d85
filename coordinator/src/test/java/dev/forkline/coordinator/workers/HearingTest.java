package dev.forkline.coordinator.workers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.testkit.KnownBug;
import dev.forkline.transport.Network;
import dev.forkline.transport.Peer;
import dev.forkline.transport.Role;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HearingTest {
  private static final Hearing.Heard NONE = new Hearing.Heard(0);

  @AutoClose private final Network network;
  private final WorkerPool pool;
  private final Hearing hearing;
  private int members = 3;

  HearingTest() throws IOException {
    network = new Network(new Peer("c0", Role.COORDINATOR, "a", "1"), "a-token-for-tests", null, 1);
    var self = new Contact("c0", "a", "127.0.0.1:1", "127.0.0.1:2");
    var mesh = new Mesh(self, network, new ClusterClock(0, () -> 0));
    pool = new WorkerPool(new Leaders(), mesh);
    hearing = new Hearing(mesh, pool, () -> members);
  }

  @Test
  void aFounderThatHasGainedPeersBlamesItselfWhenNobodyAnswers() {
    members = 1;
    hearing.judge(Map.of("c0", NONE));
    assertThat(pool.isCutOff()).isFalse();

    members = 3;
    hearing.judge(Map.of("c0", NONE));
    assertThat(pool.isCutOff()).isTrue();
  }

  @Test
  @KnownBug("F407")
  void twoThatHearNoWorkerBlameThemselvesWhileTheThirdIsSilent() {
    hearing.judge(Map.of("c0", NONE, "c1", NONE));

    assertThat(pool.isCutOff()).isTrue();
  }

  @Test
  void aNodeIsDeafOnlyWhilePeersKeepHearingWorkers() {
    Map<String, Hearing.Heard> heardElsewhere = Map.of("c0", NONE, "c1", new Hearing.Heard(2));
    hearing.judge(heardElsewhere);
    assertThat(pool.isCutOff()).isTrue();
    assertThat(hearing.isDeaf()).isFalse();

    hearing.judge(heardElsewhere);
    hearing.judge(heardElsewhere);
    assertThat(hearing.isDeaf()).isTrue();

    hearing.judge(Map.of("c0", NONE, "c1", NONE));
    assertThat(pool.isCutOff()).isFalse();
    assertThat(hearing.isDeaf()).isFalse();
  }
}
