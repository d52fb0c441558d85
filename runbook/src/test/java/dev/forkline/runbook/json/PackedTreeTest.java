package dev.forkline.runbook.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedTreeTest {
  private static final List<String> SCALARS =
      List.of(
          ("null|true|false|0|-1|134217727|134217728|-134217728|-134217729|-2147483648|4294967295"
                  + "|-9223372036854775808|18446744073709551616|-0.0|1.0|1e-300"
                  + "|'a'|''|'é😁'|'\\ud83d'|'[secret]'|'[secret]' |'%1$s'|'%1$sy'|'[secret]%1$s' ")
              .formatted("x".repeat(255))
              .replace('\'', '"')
              .split("\\|", -1));

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void itReadsAsThePlainTreeDoes() {
    for (int round = 0; round < 500; round++) {
      byte[] text = value(3).getBytes(UTF_8);
      for (Usage usage : List.of(Usage.whole(), Usage.size(), Usage.whole().under("3"))) {
        JsonNode packed = usage.readCompact(text);
        assertAlike(packed, usage.parse(text));
        assertAlike(TreePacker.make(maker -> maker.finish(packed)), usage.parse(text));
      }
    }
  }

  /** A planner keeps such results for as long as their workflow lives. */
  @Test
  void aSmallResultKeepsNoLargeTree() {
    String rows = "[" + "{\"a\":1},".repeat(10_000) + "{\"a\":2}]";
    JsonNode large = Usage.whole().readCompact(rows.getBytes(UTF_8));

    for (String source : List.of("input[10000]", "input.filter(row, row.a == 2)[0]")) {
      JsonNode row = Expression.compile(source).evaluate(Bindings.of(Dialect.SORTING, _ -> large));
      assertThat(row).hasToString("{\"a\":2}");
      assertThat(requireNonNull(PackedTree.Part.of(row)).tree().heapBytes).isLessThan(1_000);
    }
  }

  private static void assertAlike(JsonNode packed, JsonNode plain) {
    assertThat(packed.equals(plain) && plain.equals(packed)).as("%s", plain).isTrue();
    assertThat(packed.hashCode()).isEqualTo(plain.hashCode());
    assertThat(packed instanceof Masks.Text).isEqualTo(plain instanceof Masks.Text);
    if (plain.isObject()) {
      assertThat(Masks.keysOf(packed)).isEqualTo(Masks.keysOf(plain));
      assertThat(List.copyOf(packed.properties())).isEqualTo(List.copyOf(plain.properties()));
      assertThat(packed.has("2x")).isFalse();
      var sorted = PackedMembers.sortedIn(packed);
      if (sorted != null) {
        assertThat(sorted)
            .isEqualTo(plain.propertyStream().sorted(Map.Entry.comparingByKey()).toList());
      }
      plain.forEachEntry((key, member) -> assertAlike(packed.get(key), member));
    }
    for (int i = 0; plain.isArray() && i < plain.size(); i++) {
      assertAlike(TreePacker.detached(packed.get(i)), plain.get(i));
    }
  }

  private String value(int depth) {
    int size = random.nextInt(random.nextInt(4) == 0 ? 40 : 5);
    return switch (depth == 0 ? 0 : random.nextInt(3)) {
      case 0 -> SCALARS.get(random.nextInt(SCALARS.size()));
      case 1 -> Stream.generate(() -> value(depth - 1)).limit(size).collect(joining(",", "[", "]"));
      default ->
          Stream.generate(() -> key() + ":" + value(depth - 1))
              .limit(size)
              .collect(joining(",", "{", "}"));
    };
  }

  /** Some come twice in one object. */
  private String key() {
    return switch (random.nextInt(20)) {
      case 0 -> "\"[secret]" + random.nextInt(3) + "\" ";
      case 1 -> "\"" + "k".repeat(300) + "\"";
      default -> "\"" + random.nextInt(random.nextBoolean() ? 5 : 200) + "\"";
    };
  }
}
