package dev.forkline.coordinator.workers;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.transport.ClusterTokens;
import dev.forkline.transport.Network;
import dev.forkline.transport.Peer;
import dev.forkline.transport.Role;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    pool = new WorkerPool(new Leaders(), mesh, new ClusterTokens("token"));
    hearing = new Hearing(mesh, pool, () -> first(members));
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
  void twoThatHearNoWorkerBlameThemselvesWhileTheThirdIsSilent() {
    hearing.judge(Map.of("c0", NONE, "c1", NONE));

    assertThat(pool.isCutOff()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, 3, true", "5, 3, true", "5, 4, true", "3, 3, false", "5, 5, false"})
  void theWorkersAreBlamedAtOnceOnlyIfEveryMemberAnswers(int all, int answering, boolean cutOff) {
    members = all;

    hearing.judge(noneHeardBy(answering));

    assertThat(pool.isCutOff()).isEqualTo(cutOff);
    assertThat(hearing.isDeaf()).isFalse();
  }

  @Test
  void aNodeThatIsNoMemberDoesNotAnswerForOne() {
    hearing.judge(Map.of("c0", NONE, "c1", NONE, "joining", NONE));

    assertThat(pool.isCutOff()).isTrue();
  }

  @Test
  void theWaitForASilentMemberEndsThoughItComesAndGoesAndOnlyAWorkerRenewsIt() {
    for (int i = 0; i < Hearing.CHECKS_FOR_A_SILENT_MEMBER; i++) {
      hearing.judge(noneHeardBy(2));
      assertThat(pool.isCutOff()).isTrue();
      hearing.judge(noneHeardBy(3));
    }
    hearing.judge(noneHeardBy(2));
    assertThat(pool.isCutOff()).isFalse();
    hearing.judge(noneHeardBy(1));
    assertThat(pool.isCutOff()).isTrue();

    hearing.judge(Map.of("c0", NONE, "c1", new Hearing.Heard(1)));
    hearing.judge(noneHeardBy(2));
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

    hearing.judge(noneHeardBy(2));
    assertThat(hearing.isDeaf()).isFalse();

    hearing.judge(noneHeardBy(3));
    assertThat(pool.isCutOff()).isFalse();
    assertThat(hearing.isDeaf()).isFalse();
  }

  private static Map<String, Hearing.Heard> noneHeardBy(int count) {
    return first(count).stream().collect(toMap(id -> id, _ -> NONE));
  }

  private static Set<String> first(int count) {
    return IntStream.range(0, count).mapToObj(i -> "c" + i).collect(toSet());
  }
}
