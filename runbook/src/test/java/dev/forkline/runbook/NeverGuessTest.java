package dev.forkline.runbook;

import static dev.forkline.runbook.Fixtures.tool;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.json.Usage;
import org.junit.jupiter.api.Test;

class NeverGuessTest {
  @Test
  void theSizeOfAnObjectKeepsAllOfItWhateverElseIsRead() {
    Tool login = tool("effect: read\nurl: http://a.example\nnever_guess: {output: [token]}");
    Usage user = Usage.whole().under("user");

    assertThat(login.allowsGuessAt(user)).isTrue();
    assertThat(login.allowsGuessAt(user.and(Usage.size()))).isFalse();
  }
}
