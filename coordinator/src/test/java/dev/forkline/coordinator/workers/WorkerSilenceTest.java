package dev.forkline.coordinator.workers;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.transport.ClusterTokens;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerSilenceTest {
  private static final WorkerSilence.Heard NONE = new WorkerSilence.Heard(0);

  @AutoClose private final Network network;
  private final WorkerPool pool;
  private final WorkerSilence workerSilence;
  private int members = 3;

  WorkerSilenceTest() throws IOException {
    network =
        new Network(new Peer("c0", NodeRole.COORDINATOR, "a", "1"), "a-token-for-tests", null, 1);
    var self = new Contact("c0", "a", "127.0.0.1:1", "127.0.0.1:2");
    var mesh = new Mesh(self, network, new ClusterClock(0, () -> 0));
    pool = new WorkerPool(new Leaders(), mesh, new ClusterTokens("token"));
    workerSilence = new WorkerSilence(mesh, pool, () -> first(members));
  }

  @Test
  void aNodeIsDeafSinceItsLastPulse() throws InterruptedException {
    Thread.sleep(20);
    assertThat(pool.deafMillis()).isGreaterThan(10);

    long before = ClusterClock.monotonicMillis();
    pool.check();
    assertThat(pool.deafMillis()).isLessThanOrEqualTo(ClusterClock.monotonicMillis() - before);
  }

  @Test
  void aFounderThatHasGainedPeersBlamesItselfWhenNobodyAnswers() {
    members = 1;
    workerSilence.judge(Map.of("c0", NONE));
    assertThat(pool.isCutOff()).isFalse();

    members = 3;
    workerSilence.judge(Map.of("c0", NONE));
    assertThat(pool.isCutOff()).isTrue();
  }

  @Test
  void twoThatHearNoWorkerBlameThemselvesWhileTheThirdIsSilent() {
    workerSilence.judge(Map.of("c0", NONE, "c1", NONE));

    assertThat(pool.isCutOff()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, 3, true", "5, 3, true", "5, 4, true", "3, 3, false", "5, 5, false"})
  void theWorkersAreBlamedAtOnceOnlyIfEveryMemberAnswers(int all, int answering, boolean cutOff) {
    members = all;

    workerSilence.judge(noneHeardBy(answering));

    assertThat(pool.isCutOff()).isEqualTo(cutOff);
    assertThat(workerSilence.isDeaf()).isFalse();
  }

  @Test
  void aNodeThatIsNoMemberDoesNotAnswerForOne() {
    workerSilence.judge(Map.of("c0", NONE, "c1", NONE, "joining", NONE));

    assertThat(pool.isCutOff()).isTrue();
  }

  @Test
  void theWaitForASilentMemberEndsThoughItComesAndGoesAndOnlyAWorkerRenewsIt() {
    for (int i = 0; i < WorkerSilence.CHECKS_FOR_A_SILENT_MEMBER; i++) {
      workerSilence.judge(noneHeardBy(2));
      assertThat(pool.isCutOff()).isTrue();
      workerSilence.judge(noneHeardBy(3));
    }
    workerSilence.judge(noneHeardBy(2));
    assertThat(pool.isCutOff()).isFalse();
    workerSilence.judge(noneHeardBy(1));
    assertThat(pool.isCutOff()).isTrue();

    workerSilence.judge(Map.of("c0", NONE, "c1", new WorkerSilence.Heard(1)));
    workerSilence.judge(noneHeardBy(2));
    assertThat(pool.isCutOff()).isTrue();
  }

  @Test
  void aNodeIsDeafOnlyWhilePeersKeepHearingWorkers() {
    Map<String, WorkerSilence.Heard> heardElsewhere =
        Map.of("c0", NONE, "c1", new WorkerSilence.Heard(2));
    workerSilence.judge(heardElsewhere);
    assertThat(pool.isCutOff()).isTrue();
    assertThat(workerSilence.isDeaf()).isFalse();

    workerSilence.judge(heardElsewhere);
    workerSilence.judge(heardElsewhere);
    assertThat(workerSilence.isDeaf()).isTrue();

    workerSilence.judge(noneHeardBy(2));
    assertThat(workerSilence.isDeaf()).isFalse();

    workerSilence.judge(noneHeardBy(3));
    assertThat(pool.isCutOff()).isFalse();
    assertThat(workerSilence.isDeaf()).isFalse();
  }

  private static Map<String, WorkerSilence.Heard> noneHeardBy(int count) {
    return first(count).stream().collect(toMap(id -> id, _ -> NONE));
  }

  private static Set<String> first(int count) {
    return IntStream.range(0, count).mapToObj(i -> "c" + i).collect(toSet());
  }
}
