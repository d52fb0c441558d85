package dev.forkline.runbook.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Limits;
import dev.forkline.runbook.json.CommonJson.Finding;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CommonJsonTest {
  private static final List<String> SEEDS =
      List.of(
          "{\"a long key, é\":[1,-0.5,2e10,true,null,{}],\"\\u00e9\":\"a \\\"line\\\"\\n of a log 😀\"}",
          " [ 0 , \"x\" , { \"k\" : false } ]\n",
          "\"\\\\\"",
          "1.5E+99",
          "[".repeat(Limits.MAX_JSON_DEPTH) + "]".repeat(Limits.MAX_JSON_DEPTH));
  private static final List<String> PIECES =
      List.of(
          "\"|\\|,|:|[|]|[]|{|}|0|9|e|.|-|+| |\t|\\u|\\ud800|null|\u00ed\u00a0\u0080|"
              .split("\\|", -1));

  @Test
  void itKnowsOrdinaryTexts() {
    assertThat(SEEDS).noneMatch(seed -> CommonJson.in(seed.getBytes(UTF_8)) == Finding.UNSURE);
  }

  @Test
  void whatItAcceptsTheParserAcceptsAlike() {
    var random = new Random(Long.getLong("seed", 1));
    var counts = new EnumMap<Finding, Integer>(Finding.class);
    for (int round = Integer.getInteger("rounds", 300_000); round > 0; round--) {
      byte[] text = damaged(SEEDS.get(random.nextInt(SEEDS.size())), random);
      Finding finding = CommonJson.in(text);
      counts.merge(finding, 1, Integer::sum);
      if (finding != Finding.UNSURE) {
        assertThat(Arrays.equals(JsonText.checkedByParser(text), text))
            .as(() -> new String(text, UTF_8))
            .isEqualTo(finding == Finding.COMPACT);
      }
    }
    assertThat(counts.values()).hasSize(3).allMatch(count -> count > 1_000);
  }

  private static byte[] damaged(String seed, Random random) {
    var text = new StringBuilder(new String(seed.getBytes(UTF_8), ISO_8859_1));
    for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
      int at = random.nextInt(text.length() + 1);
      String piece =
          random.nextBoolean()
              ? PIECES.get(random.nextInt(PIECES.size()))
              : Character.toString(random.nextInt(256));
      text.replace(at, at + random.nextInt(2), piece);
    }
    return text.toString().getBytes(ISO_8859_1);
  }
}
