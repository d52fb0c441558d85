package dev.forkline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TokenShareTest {
  @Test
  void oneNamespaceCannotTakeAllOfTheClustersTokens() {
    var tokens = new HashMap<String, Token>();
    for (int i = 0; i < CatalogLimits.MAX_TOKENS * 4 / 5; i++) {
      tokens.put("h" + i, new Token("t" + i, "a", Role.ADMIN, Token.ROOT, 1));
    }
    var namespaces = Map.of("a", Namespace.EMPTY, "b", Namespace.EMPTY);
    var state =
        new CatalogState(
            0, namespaces, tokens, List.of(), List.of(), Map.of(), List.of(), null, null, null);

    assertThat(create(state, "a", Formats.FIFTH)).isInstanceOf(Verdict.Refused.class);
    assertThat(create(state, "b", Formats.FIFTH)).isInstanceOf(Verdict.Accepted.class);
    assertThat(create(state, null, Formats.FIFTH)).isInstanceOf(Verdict.Accepted.class);
    // Replicas of the last release must come to the same verdict.
    assertThat(create(state, "a", Formats.FOURTH)).isInstanceOf(Verdict.Accepted.class);
  }

  private static Verdict create(CatalogState state, @Nullable String namespace, int format) {
    var change = new Change.CreateToken("next", "next", namespace, Role.ADMIN);
    return state.apply(Command.of(Token.ROOT, 2, change).in(format)).verdict();
  }
}
