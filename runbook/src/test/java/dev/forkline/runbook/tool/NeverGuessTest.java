package dev.forkline.runbook.tool;

import static dev.forkline.runbook.Fixtures.tool;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.json.Usage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NeverGuessTest {
  @Test
  void theSizeOfAnObjectKeepsAllOfItWhateverElseIsRead() {
    Tool login = tool("effect: read\nurl: http://a.example\nnever_guess: {output: [token]}");
    Usage user = Usage.whole().under("user");

    assertThat(login.allowsGuessAt(user)).isTrue();
    assertThat(login.allowsGuessAt(user.and(Usage.size()))).isFalse();
  }

  @Test
  void aStarStandsForEveryItemOrMember() {
    Tool list = tool("effect: read\nurl: http://a.example\nnever_guess: {output: [items.*.id]}");

    assertThat(list.allowsGuessAt(Usage.whole().under("id").under("3").under("items"))).isFalse();
    assertThat(list.allowsGuessAt(Usage.whole().under("id").under("ann").under("items"))).isFalse();
    assertThat(list.allowsGuessAt(Usage.whole().under("name").under("3").under("items"))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hit.user.name", "*.user.name", "hit.\"user.name\"", "hit.user\\.name"})
  void aPathNamesAKeyThatHasADot(String path) {
    Tool search =
        tool("effect: read\nurl: http://a.example\nnever_guess: {output: ['" + path + "']}");

    assertThat(search.allowsGuessAt(Usage.whole().under("user.name").under("hit"))).isFalse();
    assertThat(search.allowsGuessAt(Usage.whole().under("user.team").under("hit"))).isTrue();
  }

  @Test
  void aPathIntoAnArgumentMarksThatArgument() {
    Tool search = tool("effect: read\nurl: http://a.example\nnever_guess: {args: [filter.user]}");

    assertThat(search.marksArgument("filter")).isTrue();
    assertThat(search.marksArgument("filter.user")).isTrue();
    assertThat(search.marksArgument("user")).isFalse();
  }
}
