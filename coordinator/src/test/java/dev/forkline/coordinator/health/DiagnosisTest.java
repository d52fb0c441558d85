package dev.forkline.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DiagnosisTest {
  private static final Vitals WELL = vitals(2, 0, 5, false);
  private static final Vitals FULL = vitals(2, 10, 150, true);

  @Test
  void aNodeThatIsMuchSlowerThanMostIsSickAndTheCauseIsNamed() {
    assertThat(among(vitals(300, 0, 0, false), WELL, WELL)).isEqualTo(Ailment.SLOW_DISK);
    assertThat(among(vitals(110, 70, 120, false), WELL, WELL)).isEqualTo(Ailment.STARVED_CPU);
    assertThat(among(vitals(2, 0, 300, false), WELL, WELL)).isEqualTo(Ailment.BEHIND);
  }

  @Test
  void aNodeThatFillsItsOwnCoresIsNotStarvedButBehind() {
    assertThat(among(vitals(2, 70, 300, true), WELL, WELL)).isEqualTo(Ailment.BEHIND);
  }

  @Test
  void aNodeWhoseWorkKeepsUpIsStarvedOnlyByALongWait() {
    assertThat(among(vitals(7, 64, 66, false), WELL, WELL)).isNull();
    assertThat(among(vitals(7, 190, 0, false), WELL, WELL)).isEqualTo(Ailment.STARVED_CPU);
  }

  @Test
  void aShardIsNotPassedOnByANodeThatIsWarmingUpOrHasNoOther() {
    var late = new Diagnosis(vitals(2, 0, 800, false), List.of(WELL, WELL));
    var slowDisk = new Diagnosis(vitals(300, 0, 800, false), List.of(WELL, WELL));

    assertThat(late.curable(false, 4, true)).isNull();
    assertThat(late.curable(false, 1, false)).isNull();
    assertThat(late.curable(false, 4, false)).isEqualTo(Ailment.BEHIND);
    assertThat(slowDisk.curable(false, 1, true)).isEqualTo(Ailment.SLOW_DISK);
  }

  @Test
  void aNodeWithLittleWorkIsNotBehind() {
    assertThat(
            among(
                new Vitals(2, 0, 300, true, 0.2, 0.3, false, false, false, false, true),
                WELL,
                WELL))
        .isNull();
  }

  @Test
  void whereAllAreSlowOrBusyNobodyIsSick() {
    Vitals slow = vitals(300, 70, 0, false);
    assertThat(among(slow, slow, slow)).isNull();
    assertThat(among(slow, slow, WELL)).isNull();
    assertThat(among(vitals(2, 10, 900, true), FULL, FULL)).isNull();
  }

  @Test
  void aNodeIsNotBehindWhileItsCommitsWaitForSlowDisks() {
    Vitals slow = vitals(2_200, 0, 0, false);
    assertThat(among(vitals(2_200, 0, 4_000, false), slow, slow)).isNull();
    assertThat(among(vitals(2, 0, 4_000, false), slow, slow)).isNull();
    assertThat(among(vitals(2, 0, 4_000, false), slow, WELL)).isEqualTo(Ailment.BEHIND);
  }

  @Test
  void aSlowDiskIsLeftEvenForBusyPeers() {
    assertThat(among(vitals(300, 0, 900, false), FULL, FULL)).isEqualTo(Ailment.SLOW_DISK);
  }

  @Test
  void aNodeWithOnePeerOrNoneHasNobodyToTakeItsPlace() {
    assertThat(among(vitals(300, 0, 0, false), WELL)).isNull();
    assertThat(among(vitals(300, 0, 0, false))).isNull();
  }

  @Test
  void aHarmlessDifferenceMakesNoNodeSickButKeepsOneSo() {
    var diagnosis = new Diagnosis(vitals(40, 0, 0, false), List.of(WELL, WELL));
    assertThat(diagnosis.ailment(false)).isNull();
    assertThat(diagnosis.ailment(true)).isEqualTo(Ailment.SLOW_DISK);
  }

  @Test
  void aNodeThatWasStarvedStaysSoWhileOthersFillItsMachineThoughItsOwnWorkHasLeft() {
    var crowded = new Vitals(2, 8, 0, true, 0.1, 1, false, false, false, false, true);
    assertThat(new Diagnosis(crowded, List.of(WELL, WELL)).ailment(false)).isNull();
    assertThat(new Diagnosis(crowded, List.of(crowded, crowded)).ailment(true)).isNull();
    assertThat(new Diagnosis(crowded, List.of(WELL, WELL)).ailment(true))
        .isEqualTo(Ailment.STARVED_CPU);
  }

  @Test
  void aFullDiskOrHeapGivesShardsAwayBeforeItRefusesWork() {
    var disk = new Vitals(2, 0, 0, false, 0, 0, true, true, true, true, true);
    var heap = new Vitals(2, 0, 0, false, 0, 0, false, true, true, true, true);
    assertThat(among(disk, FULL, FULL)).isEqualTo(Ailment.FULL_DISK);
    assertThat(among(heap, WELL, WELL)).isEqualTo(Ailment.FULL_HEAP);
    assertThat(among(heap, FULL, FULL)).isNull();
  }

  private static @Nullable Ailment among(Vitals own, Vitals... peers) {
    return new Diagnosis(own, List.of(peers)).ailment(false);
  }

  private static Vitals vitals(
      long syncMillis, long cpuWaitMillis, long delayMillis, boolean busy) {
    return new Vitals(
        syncMillis,
        cpuWaitMillis,
        delayMillis,
        false,
        busy ? 0.9 : 0.2,
        busy ? 0.95 : 0.3,
        false,
        false,
        false,
        false,
        true);
  }
}
