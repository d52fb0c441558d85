package dev.forkline.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class TreeRoomTest {
  @Test
  void aShortBodyAsksForRoomIfItsTreeIsLarge() {
    assertThat(askedFor(Collections.nCopies(10_000, "{}")))
        .singleElement()
        .matches(bytes -> bytes > 1 << 20);
  }

  private static List<Long> askedFor(List<String> items) {
    var asked = new ArrayList<Long>();
    BodyTree.of(("{\"a\":" + items + "}").getBytes(UTF_8), BodyTree.Value.NONE, asked::add);
    return asked;
  }
}
