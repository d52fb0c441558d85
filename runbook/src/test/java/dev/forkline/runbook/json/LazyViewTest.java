package dev.forkline.runbook.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LazyViewTest {
  private static final byte[] TEXT =
      ("{\"all\":[" + "{\"n\":7},".repeat(999) + "{\"n\":8}],\"few\":[[1],[2]],\"name\":\"abc\"}")
          .getBytes(UTF_8);

  @Test
  void aSmallPartOfALargeTextIsATree() {
    assertThat(LazyView.of(Usage.whole().under("name"), TEXT)).hasToString("{\"name\":\"abc\"}");
  }

  @Test
  void aLargePartIsParsedOnDemand() {
    LazyView lazy = requireNonNull(LazyView.in(LazyView.of(Usage.whole().under("all"), TEXT)));

    assertThat(lazy.tree().at("/all/999/n").asInt()).isEqualTo(8);
    assertThat(lazy.tree().has("name")).isFalse();
  }

  @Test
  void aSizeNeedsNoneOfAListsItemsButAllOfAText() {
    Usage sizes = Usage.size().under("few").and(Usage.size().under("name"));

    assertThat(sizes.read(TEXT)).hasToString("{\"few\":[null,null],\"name\":\"abc\"}");
    assertThat(sizes.and(Usage.whole().under("0").under("few")).read(TEXT).get("few"))
        .hasToString("[[1],null]");
  }
}
