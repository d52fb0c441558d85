package dev.forkline.runbook.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.TimeNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Wherever the shortcut answers, the library gives the same answer at the same cost. */
class ShortcutTest {
  private static final JsonNode INPUT =
      Json.trusted(
              """
              {"n":7,"big":9223372036854775807,"huge":18446744073709551615,"f":7.0,"t":"7","name":"cart",\
              "yes":true,"none":null,"list":[1,{"a":"x"}],"object":{"a":1},"masked":"[secret]" ,\
              "quoted":"a [secret]","hides":["[secret]" ]}"""
                  .getBytes(UTF_8))
          .tree();

  private static final List<String> CONSTANTS =
      List.of("7", "0", "-1", "7.0", "0.5", "'7'", "'cart'", "'NaN'", "true", "false", "null");

  private static final List<String> READS =
      List.of("input.%s", "input.%s", "input.?%s", "has(input.%s)", "size(input.%s)", "input.%s.a");

  private static final List<String> FORMS =
      List.of(
          "(_ && _)",
          "(_ || _)",
          "(_ == _)",
          "(_ != _)",
          "(_ != null)",
          "(_ < _)",
          "(_ <= _)",
          "(_ > _)",
          "(_ >= _)",
          "(_ + _)",
          "(_ - _)",
          "(_ * _)",
          "(_ ? _ : _)",
          "(_ == _ ? _ : _)",
          "(!_)",
          "int(_)",
          "double(_)",
          "string(_)",
          "dyn(_)",
          "size(_)");

  private final Random random = new Random(1);

  private record Given(Dialect dialect, Budget budget) implements Bindings {
    @Override
    public JsonNode get(Variable variable) {
      return variable == Variable.INPUT ? INPUT : new TimeNode(Instant.ofEpochSecond(7));
    }

    @Override
    public boolean quotesMask(AccessPath access) {
      return true;
    }
  }

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String expression(int depth) {
    if (depth > 0 && random.nextInt(4) > 0) {
      return Pattern.compile("_").matcher(oneOf(FORMS)).replaceAll(_ -> expression(depth - 1));
    }
    var keys = new ArrayList<>(List.of("absent"));
    INPUT.fieldNames().forEachRemaining(keys::add);
    return random.nextInt(20) == 0
        ? "workflow"
        : random.nextInt(3) == 0 ? oneOf(CONSTANTS) : oneOf(READS).formatted(oneOf(keys));
  }

  @Test
  void randomExpressionsMeanAndCostTheSame() {
    int answered = 0;
    for (int i = 0; i < 6_000; i++) {
      String source = expression(1 + i % 3);
      Hoisting hoisting;
      try {
        hoisting = new Hoisting(Language.check(source));
      } catch (ExpressionException illTyped) {
        continue;
      }
      for (Dialect dialect : hoisting.isOnePath() ? new Dialect[0] : Dialect.values()) {
        answered += agrees(source, hoisting, dialect) ? 1 : 0;
      }
    }
    assertThat(answered).isGreaterThan(500);
  }

  /** Returns whether the shortcut answered at all. */
  private static boolean agrees(String source, Hoisting hoisting, Dialect dialect) {
    var ours = new Given(dialect, new Budget());
    var theirs = new Given(dialect, new Budget());
    Object answer = requireNonNull(Shortcut.of(hoisting), source).evaluate(ours);
    if (answer != null) {
      assertThat(answer)
          .as(source)
          .isEqualTo(new Expression(source, hoisting).runInLibrary(theirs));
    }
    assertThat(ours.budget()).as(source).usingRecursiveComparison().isEqualTo(theirs.budget());
    return answer != null;
  }
}
