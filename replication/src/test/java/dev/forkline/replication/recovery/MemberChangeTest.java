package dev.forkline.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.Member;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberChangeTest {
  @ParameterizedTest
  @CsvSource({
    "abc, abd, '', abcd abd",
    "abc, cde, '', abcd abcde bcde cde",
    "abc, abd, c, ab abd",
    "abc, abd, b, abcd abd",
    "abc, ade, bc, ac acd ad ade",
    "abcde, abcfg, de, abce abcef abcf abcfg",
    "abce, abcfg, e, abcef abcf abcfg",
  })
  void aSilentMemberLeavesFirstUnlessACommitWouldThenNeedFewerDisks(
      String from, String to, String silent, String steps) {
    assertThat(MemberChange.steps(members(from), members(to), members(silent)))
        .isEqualTo(Stream.of(steps.split(" ")).map(MemberChangeTest::members).toList());
  }

  private static List<Member> members(String ids) {
    return ids.chars().mapToObj(id -> new Member(Character.toString(id), "host:1")).toList();
  }
}
