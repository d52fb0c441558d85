package dev.forkline.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.core.port.Catalog;
import java.util.List;
import org.junit.jupiter.api.Test;

class DoormanTest {
  private static final long DISK = 1L << 40;

  private final Doorman doorman = new Doorman(() -> 0);

  @Test
  void guessingStopsBeforeAnythingIsRefused() {
    Catalog catalog = doorman.guarding(new LocalCatalog(), () -> true);
    assertThat(catalog.guessing("default", "runbook", "tool").enabled()).isTrue();

    doorman.update(new Load(0.1, 150, DISK));

    assertThat(catalog.guessing("default", "runbook", "tool").enabled()).isFalse();
    assertThat(doorman.refusal("default", 5_000, 5_000)).isNull();
  }

  @Test
  void aStormIsRefusedWhileItsNeighbourIsServed() {
    doorman.update(new Load(0.8, 0, DISK));

    assertThat(doorman.refusal("storm", 4_900, 5_000)).contains("memory");
    assertThat(doorman.refusal("calm", 100, 5_000)).isNull();
  }

  @Test
  void equalStormsAreAllRefused() {
    doorman.update(new Load(0.1, 500, DISK));
    List<String> storms = List.of("a", "b", "c", "d");
    storms.forEach(storm -> doorman.refusal(storm, 1_000, 4_000));

    assertThat(storms).allMatch(storm -> doorman.refusal(storm, 1_000, 4_000) != null);
  }

  @Test
  void afterAnOverloadTheWaitingCrowdComesInGradually() {
    doorman.refusal("storm", 1_000, 1_000);
    doorman.update(new Load(0.1, 500, DISK));
    doorman.update(new Load(0.1, 0, DISK));

    assertThat(doorman.refusal("storm", 900, 900)).isNull();
    assertThat(doorman.refusal("storm", 1_100, 1_100)).contains("overloaded");
    assertThat(doorman.refusal("calm", 10, 1_100)).isNull();

    for (int reading = 0; reading < 20; reading++) {
      doorman.update(new Load(0.1, 0, DISK));
    }
    assertThat(doorman.refusal("storm", 5_000, 5_000)).isNull();
  }

  @Test
  void aFullDiskRefusesEveryoneUntilThereIsRoom() {
    doorman.update(new Load(0.1, 0, 1 << 20));
    assertThat(doorman.refusal("calm", 0, 0)).contains("disk");

    doorman.update(new Load(0.1, 0, DISK));
    assertThat(doorman.refusal("calm", 0, 0)).isNull();
  }
}
