package dev.forkline.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryPollTest {
  private static final Roster THREE = new Roster(members("abc"), List.of());
  private static final Roster FIVE = new Roster(members("abcde"), List.of());

  static List<Member> members(String ids) {
    return ids.chars().mapToObj(id -> new Member(Character.toString(id), "host:1")).toList();
  }

  private static Standing suspect(String id, long term, long index, Roster roster) {
    return new Standing(id, 1, false, false, term, new Position(term, index), roster);
  }

  private static Standing follower(String id, long term, long index, Roster roster) {
    return new Standing(id, 1, true, false, term, new Position(term, index), roster);
  }

  private static Standing leader(String id, long term, long index, Roster roster) {
    return new Standing(id, 1, true, true, term, new Position(term, index), roster);
  }

  private static RecoveryPoll poll(Standing... answers) {
    return new RecoveryPoll(List.of(answers));
  }

  @Test
  void allAnswersBoundItByTheMostCompleteLogAndNotTheLongest() {
    var poll =
        poll(suspect("a", 1, 9, THREE), suspect("b", 3, 4, THREE), suspect("c", 2, 7, THREE));
    assertThat(poll.bound()).contains(new Trust.Bound(3, new Position(3, 4)));
  }

  @Test
  void oneOtherOfThreeIsNotEnoughEvenIfItLeads() {
    var poll = poll(suspect("a", 1, 1, THREE), leader("b", 3, 4, THREE));
    assertThat(poll.bound()).isEmpty();
    assertThat(poll.silent()).containsExactly("c");
    assertThat(poll.forcedBound()).contains(new Trust.Bound(1_003, new Position(3, 4)));
  }

  @Test
  void threeWholeOthersOfFiveAreEnoughOnlyWithTheLatestLeader() {
    var own = suspect("a", 1, 1, FIVE);
    var c = follower("c", 3, 4, FIVE);
    var d = follower("d", 3, 4, FIVE);
    assertThat(poll(own, leader("b", 3, 5, FIVE), c, d).bound())
        .contains(new Trust.Bound(3, new Position(3, 5)));
    assertThat(poll(own, follower("b", 3, 5, FIVE), c, d).bound()).isEmpty();
    assertThat(poll(own, leader("b", 2, 5, FIVE), c, d).bound()).isEmpty();
    assertThat(poll(own, leader("b", 3, 5, FIVE), c, suspect("d", 3, 4, FIVE)).bound()).isEmpty();
  }

  @Test
  void theMostCompleteLogSaysWhoMustAnswer() {
    var changing = new Roster(members("abcd"), members("abc"));
    var poll =
        poll(suspect("a", 1, 1, THREE), suspect("b", 1, 2, changing), suspect("c", 1, 1, THREE));
    assertThat(poll.bound()).isEmpty();
    assertThat(poll.silent()).containsExactly("d");
  }

  @Test
  void aReplicaThatKnowsNoMembersProvesNothingByItself() {
    var poll = poll(suspect("a", 0, -1, Roster.UNKNOWN));
    assertThat(poll.bound()).isEmpty();
    assertThat(poll.forcedBound()).isEmpty();
  }

  @Test
  void aReplicaThatRestartedBetweenTwoPollsCountsAsSilent() {
    var a = suspect("a", 1, 1, THREE);
    var b = follower("b", 1, 1, THREE);
    var restarted = new Standing("c", 2, true, false, 1, new Position(1, 1), THREE);
    var steady = poll(a, b, restarted).steadySince(poll(a, b, follower("c", 1, 1, THREE)));
    assertThat(steady.silent()).containsExactly("c");
  }
}
