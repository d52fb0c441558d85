package dev.forkline.e2e.fuzz;

import static dev.forkline.e2e.rig.Terse.json;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;

/** Damages bytes or JSON trees, from a seed. */
final class Mutator {
  private static final List<String> WORDS =
      List.of(
          "{",
          "}",
          "[",
          "]",
          "(",
          ")",
          "\"",
          "'",
          "'''",
          "\\",
          "\\u0000",
          "\\ud800",
          ":",
          ",",
          ".",
          "?",
          "-",
          "!",
          "#",
          "%",
          "&a ",
          "*a ",
          "<<: ",
          "!!binary ",
          "? ",
          "|\n",
          ">-\n",
          "\n",
          "\r",
          "\t",
          "\n---\n",
          "\0",
          "\ufeff",
          "😀",
          "${{",
          "}}",
          "${{ input }}",
          "null",
          "true",
          "0",
          "-0",
          "1u",
          "1e999999999",
          "1e-999999999",
          "9223372036854775808",
          "-9223372036854775808",
          "0x",
          ".nan",
          "steps",
          "input",
          "item",
          "output",
          "workflow",
          " + ",
          " in ",
          "[0]",
          "[-1]",
          ".?a",
          "b'a'",
          ".map(x, x)",
          "has(",
          "dyn(",
          "type(",
          "1.0/0.0",
          "duration('1h')",
          "timestamp(0)");
  private static final List<JsonNode> VALUES =
      json("""
          [null, true, 0, -1, 1.5, 2147483647, 2147483648, 9223372036854775807,
           -9223372036854775808, 1e308, 123456789012345678901234567890, '', ' ', '\\u0000', '\\ud800',
           '\\n', '..', '0s', '3650d', '999999999999999999d', '${{ input }}', '${{ null }}', '${{',
           '+999999999-12-31T23:59:59Z', '0001-01-01T00:00:00Z', [], [null], [[]], {}, {'': null}]
          """)
          .valueStream()
          .toList();

  private final long seed = Long.getLong("seed", 1);
  private final Random random = new Random(seed);

  static int rounds(int usual) {
    return Integer.getInteger("rounds", usual);
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Half the time the result is still JSON, and so gets past the first parser. */
  byte[] either(JsonNode tree, Function<JsonNode, byte[]> encoding) {
    return random.nextBoolean() ? encoding.apply(tree(tree)) : bytes(encoding.apply(tree));
  }

  String text(String text) {
    return new String(bytes(text.getBytes(UTF_8)), UTF_8);
  }

  byte[] bytes(byte[] good) {
    int from = random.nextInt(good.length + 1);
    int to = Math.min(good.length, from + (random.nextBoolean() ? 0 : random.nextInt(12)));
    var out = new ByteArrayOutputStream();
    out.write(good, 0, from);
    switch (random.nextInt(12)) {
      case 0 -> to = good.length;
      case 1 -> out.write(random.nextInt(256));
      case 2 -> out.writeBytes(pick(WORDS).repeat(1 << random.nextInt(14)).getBytes(UTF_8));
      case 3, 4 -> {
        int start = random.nextInt(good.length + 1);
        out.write(good, start, Math.min(good.length - start, random.nextInt(60)));
      }
      case 5, 6 -> {
        out.write(random.nextInt(256));
        to = Math.min(good.length, from + 1);
      }
      case 7 -> {}
      default -> out.writeBytes(pick(WORDS).getBytes(UTF_8));
    }
    out.write(good, to, good.length - to);
    return random.nextInt(3) == 0 ? bytes(out.toByteArray()) : out.toByteArray();
  }

  JsonNode tree(JsonNode good) {
    if (good.isEmpty() || random.nextInt(12) == 0) {
      return good.isTextual() && random.nextBoolean()
          ? TextNode.valueOf(text(good.textValue()))
          : pick(VALUES);
    }
    if (good instanceof ArrayNode items) {
      int index = random.nextInt(items.size());
      ArrayNode copy = items.deepCopy();
      copy.set(index, tree(items.get(index)));
      return copy;
    }
    ObjectNode copy = good.deepCopy();
    String key = pick(good.propertyStream().map(Map.Entry::getKey).toList());
    return random.nextInt(8) == 0 ? copy.without(key) : copy.set(key, tree(good.path(key)));
  }

  /** For the message of a failure. */
  String blame(Object target, byte[] input) {
    String text = new String(input, UTF_8).replaceAll("(?s)(.{1,16}?)\\1{30,}+", "$1$1$1…");
    return "%s with -Dseed=%d: %.2000s".formatted(target, seed, text);
  }

  @Override
  public String toString() {
    return "-Dseed=" + seed;
  }
}
