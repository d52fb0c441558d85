package dev.forkline.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.Catalog;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DoormanTest {
  private static final long DISK = 1L << 40;

  private long now;
  private final Doorman doorman = new Doorman(() -> now);
  private final Catalog catalog =
      doorman.guarding(new LocalCatalog(() -> Formats.NEWEST), () -> true);

  @Test
  void guessingStopsBeforeAnythingIsRefused() {
    assertThat(guesses()).isTrue();

    forASecond(new Load(0.1, DISK, 150, 0, 5_000));

    assertThat(guesses()).isFalse();
    assertThat(admitted("default", 1_000)).isEqualTo(1_000);
  }

  @Test
  void slowCommitsRefuseAStormButNotItsNeighbour() {
    forASecond(new Load(0.1, DISK, 0, 500, 5_000));

    assertThat(admitted("storm", 1_000)).isLessThan(50);
    assertThat(admitted("calm", 5)).isEqualTo(5);
    assertThat(doorman.refusing()).contains("overloaded");
    assertThat(guesses()).isFalse();
  }

  @Test
  void aSurgeIsHeldAtADelayThatSteadyTrafficIsAllowed() {
    for (int second = 0; second < 60; second++) {
      assertThat(admitted("default", 100)).isEqualTo(100);
      forASecond(new Load(0.1, DISK, 0, second < 50 ? 0 : 150, 5_000));
    }

    admitted("default", 2_000);
    read(new Load(0.1, DISK, 0, 150, 5_000));

    assertThat(admitted("default", 2_000)).isLessThan(120);
  }

  @Test
  void lightTrafficIsTakenHoweverSlowTheMachineIs() {
    forASecond(new Load(0.1, DISK, 5_000, 5_000, 200));

    assertThat(admitted("default", 1_000)).isEqualTo(1_000);
    assertThat(doorman.refusing()).isNull();
  }

  @Test
  void aQuietNodeWithAnUnevenDiskGoesOnGuessing() {
    forASecond(new Load(0.1, DISK, 0, 5_000, 200));

    assertThat(guesses()).isTrue();
  }

  @Test
  void onePauseIsNoOverload() {
    for (int i = 0; i < 4; i++) {
      read(new Load(0.1, DISK, 900, 900, 5_000));
    }

    assertThat(admitted("default", 1_000)).isEqualTo(1_000);
    assertThat(guesses()).isTrue();
  }

  @Test
  void aFullHeapRefusesTheNamespaceThatFillsIt() {
    read(new Load(0.8, DISK, 0, 0, 5_000));

    assertThat(doorman.refusal("storm", 4_900, 5_000)).contains("memory");
    assertThat(doorman.refusal("calm", 100, 5_000)).isNull();
  }

  @Test
  void namespacesThatFillTheHeapEquallyAreAllRefused() {
    read(new Load(0.8, DISK, 0, 0, 4_000));
    List<String> storms = List.of("a", "b", "c", "d");
    storms.forEach(storm -> doorman.refusal(storm, 1_000, 4_000));

    assertThat(storms).allMatch(storm -> doorman.refusal(storm, 1_000, 4_000) != null);
  }

  @Test
  void aFullDiskRefusesEveryoneUntilThereIsRoom() {
    read(new Load(0.1, 1 << 20, 0, 0, 0));
    assertThat(doorman.refusal("calm", 0, 0)).contains("disk");

    read(new Load(0.1, DISK, 0, 0, 0));
    assertThat(doorman.refusal("calm", 0, 0)).isNull();
  }

  private boolean guesses() {
    return catalog.guessing("default", "runbook", "tool").enabled();
  }

  private long admitted(String namespace, int offered) {
    return IntStream.range(0, offered)
        .filter(_ -> doorman.refusal(namespace, 100, 500) == null)
        .count();
  }

  private void forASecond(Load load) {
    for (int i = 0; i < 5; i++) {
      read(load);
    }
  }

  private void read(Load load) {
    now += Gauges.EVERY_MILLIS;
    doorman.update(load);
  }
}
