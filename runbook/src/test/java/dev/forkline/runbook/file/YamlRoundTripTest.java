package dev.forkline.runbook.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** An export is read by a reader that suspects much of what people write. */
class YamlRoundTripTest {
  private static final List<String> PIECES =
      List.of(
          "a",
          "no",
          "1.10",
          "$",
          "${{ a }}",
          "}}",
          "{",
          "[",
          ",",
          " ",
          "#",
          ":",
          "-",
          "---",
          "<<",
          "'",
          "\"",
          "\\",
          "\\d",
          "\\b",
          "\\n",
          "C:",
          "\n",
          "\r",
          "\t",
          "\b",
          "\f",
          "\0",
          "\33",
          "\u0085",
          "\u00a0",
          "\u2028",
          "\ufeff",
          "“",
          "”",
          "é",
          "😀",
          "&",
          "*",
          "!",
          "|",
          ">",
          "%",
          "/",
          "=",
          "x".repeat(130));
  private static final List<String> KEYS =
      List.of("if", "url", "description", "args", "message", "matchers", "output", "max_rate");

  private final Random random = new Random(1);

  private String text() {
    return random
        .ints(random.nextInt(5), 0, PIECES.size())
        .mapToObj(PIECES::get)
        .collect(Collectors.joining());
  }

  @Test
  void whatIsWrittenIsReadBackTheSame() {
    for (int i = 0; i < 20_000; i++) {
      ObjectNode value = JsonNodeFactory.instance.objectNode();
      value.put(KEYS.get(random.nextInt(KEYS.size())), text());
      value
          .putObject("input")
          .putArray(text())
          .add(text())
          .add(Math.scalb(random.nextDouble(), random.nextInt(-90, 90)));
      String yaml = YamlText.of(Json.of(value));

      assertThat(Documents.readValue(new SourceFile(yaml, yaml.getBytes(UTF_8))))
          .as(yaml)
          .isEqualTo(Json.of(value));
    }
  }
}
