package dev.forkline.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.Member;
import dev.forkline.replication.recovery.KeptFarewells.Reign;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FarewellsTest {
  private static final Position LAST = new Position(4, 90);
  private static final Roster FIVE = new Roster(members("abcde"), List.of());
  private static final Reign REIGN = new Reign(4, 80);
  private static final Standing LEAVER = standing("a", 1, false, 4, FIVE);
  private static final Standing RETURNED = standing("a", 2, false, 4, FIVE);
  private static final Farewell FAREWELL = new Farewell(1, 4, LAST, List.of("b", "c"));

  private final KeptFarewells kept = new KeptFarewells();

  private static List<Member> members(String ids) {
    return ids.chars().mapToObj(id -> new Member(Character.toString(id), "host:1")).toList();
  }

  private static Standing standing(
      String id, long incarnation, boolean leads, long term, Roster roster) {
    return new Standing(id, incarnation, true, leads, term, LAST, roster);
  }

  private static Standing peer(String id) {
    return standing(id, 9, false, 4, FIVE);
  }

  @Test
  void theKeepersAreJustEnoughForAMajorityAndIncludeTheLeader() {
    var willing = List.of(peer("b"), peer("c"), standing("d", 9, true, 4, FIVE));

    assertThat(Farewell.keepers(LEAVER, willing)).containsExactly("d", "b");
    assertThat(Farewell.keepers(LEAVER, List.of(peer("b")))).isEmpty();
  }

  @Test
  void nobodyKeepsOneWhoMayNotKnowTheMembers() {
    var changing = new Roster(members("abcd"), members("abcde"));
    for (Standing unfit :
        List.of(
            standing("c", 9, false, 5, FIVE),
            standing("c", 9, false, 4, changing),
            new Standing("c", 9, false, false, 4, LAST, FIVE))) {
      assertThat(Farewell.keepers(LEAVER, List.of(peer("b"), unfit))).isEmpty();
    }
  }

  @Test
  void itServesOnlyIfEveryKeeperStillHasIt() {
    var another = new Farewell(7, 4, LAST, List.of("b", "c"));

    assertThat(Farewell.bound(Map.of("b", FAREWELL, "c", FAREWELL), RETURNED))
        .contains(new Trust.Bound(4, LAST));
    assertThat(Farewell.bound(Map.of("b", FAREWELL), RETURNED)).isEmpty();
    assertThat(Farewell.bound(Map.of("b", FAREWELL, "c", another), RETURNED)).isEmpty();
  }

  @Test
  void itDoesNotServeADiskThatHasGoneOn() {
    var forced = standing("a", 2, false, 1_004, FIVE);

    assertThat(Farewell.bound(Map.of("b", FAREWELL, "c", FAREWELL), forced)).isEmpty();
  }

  @Test
  void itIsHandedToOneIncarnationAsOftenAsThatAsks() {
    kept.promise(LEAVER, 77, REIGN);
    kept.keep("a", 77, FAREWELL);

    assertThat(kept.askedBy(LEAVER, REIGN)).isEmpty();
    assertThat(kept.askedBy(RETURNED, REIGN)).contains(FAREWELL);
    assertThat(kept.askedBy(RETURNED, REIGN)).contains(FAREWELL);
    kept.keep("a", 77, FAREWELL);
    assertThat(kept.askedBy(standing("a", 3, false, 4, FIVE), REIGN)).isEmpty();
  }

  @Test
  void repeatsOfBothMessagesDoNotBringItBack() {
    kept.promise(LEAVER, 78, REIGN);
    kept.keep("a", 77, FAREWELL);

    assertThat(kept.askedBy(RETURNED, REIGN)).isEmpty();
  }

  @Test
  void itIsVoidOnceTheMembersMayHaveChanged() {
    for (Reign later : List.of(new Reign(5, 80), new Reign(4, 91))) {
      kept.promise(LEAVER, 77, REIGN);
      kept.keep("a", 77, FAREWELL);

      assertThat(kept.askedBy(RETURNED, later)).isEmpty();
    }
  }
}
