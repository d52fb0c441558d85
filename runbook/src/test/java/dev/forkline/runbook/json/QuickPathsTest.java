package dev.forkline.runbook.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** On random values, the quick ways to read and write JSON agree with Jackson, or give up. */
class QuickPathsTest {
  private static final List<String> KEYS = List.of("a", "b", "0", "1", "é");

  private static final List<String> PLAIN =
      List.of("0", "7", "-7", "999999999", "2147483648", "true", "false", "null", "''", "'cart'");

  private static final List<String> ODD =
      List.of(
          "1.5",
          "1e3",
          "-0",
          "18446744073709551616",
          "'a\\'b'",
          "'\\\\'",
          "'\\u0061'",
          "'é😀'",
          "'\\n'",
          "'}],:{['",
          "'[secret]'",
          "'[secret]' ",
          " 1",
          "1 ",
          "'a line that is long\\\\\\' enough'",
          "[ ]",
          "{ }",
          "{'a' :1}");

  private static final List<String> ODD_KEYS = List.of("'\\u0061'", "'[secret]' ", "''", " 'a'");

  private final Random random = new Random(1);

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String text(int depth) {
    int kind = depth == 0 ? 0 : random.nextInt(4);
    if (kind == 0) {
      return oneOf(random.nextInt(4) == 0 ? ODD : PLAIN);
    }
    Stream<String> items = Stream.generate(() -> text(depth - 1)).limit(random.nextInt(5));
    return kind == 1
        ? items.collect(Collectors.joining(",", "[", "]"))
        : items.map(item -> key() + ":" + item).collect(Collectors.joining(",", "{", "}"));
  }

  private String key() {
    return random.nextInt(20) == 0 ? oneOf(ODD_KEYS) : "'" + oneOf(KEYS) + "'";
  }

  private byte[] json() {
    return text(3).replace('\'', '"').getBytes(UTF_8);
  }

  private Usage usage(int depth) {
    if (depth == 0 || random.nextInt(5) == 0) {
      return List.of(Usage.whole(), Usage.kind(), Usage.size()).get(random.nextInt(3));
    }
    return usage(depth - 1).under(oneOf(KEYS)).and(usage(depth - 1).under(oneOf(KEYS)));
  }

  /** It shows masks and the order of keys, which equality does not. */
  private static byte[] written(JsonNode tree, boolean sorts) {
    return JsonText.generated(tree, sorts, Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  private static void assertSame(JsonNode quick, JsonNode parsed, byte[] json) {
    assertThat(quick).as(new String(json, UTF_8)).isEqualTo(parsed);
    assertThat(written(quick, false)).isEqualTo(written(parsed, false));
  }

  @Test
  void skimmingAndCuttingGiveTheParsersView() {
    int skimmed = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] json = json();
      Usage usage = usage(1 + i % 3);
      JsonNode quick = Skimmer.read(usage, json);
      if (quick != null) {
        assertSame(quick, usage.parse(json), json);
        skimmed++;
      }
      JsonNode whole = Usage.whole().parse(json);
      if (Masks.find(whole) == null) {
        assertSame(usage.cut(whole), usage.parse(json), json);
      }
    }
    assertThat(skimmed).isGreaterThan(20_000);
  }

  @Test
  void plainTextIsTheGenerators() {
    int written = 0;
    for (int i = 0; i < 50_000; i++) {
      JsonNode tree = Usage.whole().parse(json());
      byte[] quick = PlainText.of(tree, i % 2 == 0, 30, 2);
      if (quick != null) {
        assertThat(quick).isEqualTo(JsonText.generated(tree, i % 2 == 0, 30, 2));
        written++;
      }
    }
    assertThat(written).isGreaterThan(15_000);
  }
}
