package dev.forkline.runbook.expression;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cel.common.CelException;
import dev.cel.common.types.SimpleType;
import dev.cel.compiler.CelCompilerFactory;
import dev.cel.extensions.CelExtensions;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelRuntimeFactory;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader of an earlier release runs the library's functions, and must get the same. */
class TextPiecesTest {
  private static final List<String> LETTERS = List.of("a", "a", ",", "😁", "\ud83d", "\ude01");

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "charAt(input.i)",
        "substring(input.i)",
        "substring(input.i, input.j)",
        "replace(input.a, input.b)",
        "replace(input.a, input.b, input.i)",
        "split(input.a)",
        "split(input.a, input.i)"
      })
  void itsResultsAndErrorsAreTheLibrarys(String call) throws CelException {
    String source = "input.text." + call;
    CelRuntime.Program library =
        CelRuntimeFactory.plannerRuntimeBuilder()
            .addLibraries(CelExtensions.strings())
            .build()
            .createProgram(
                CelCompilerFactory.standardCelCompilerBuilder()
                    .addLibraries(CelExtensions.strings())
                    .addVar("input", SimpleType.DYN)
                    .build()
                    .compile(source)
                    .getAst());
    Expression own = Expression.compile(source);
    Expression unlimited = Expression.compile("input.text.split(input.a)");

    for (int round = 0; round < 5_000; round++) {
      var input = Map.of("text", text(7), "a", text(3), "b", text(3), "i", number(), "j", number());
      JsonNode json = Values.toJson(input);
      Object expected = answer(library, input);
      assertThat(answer(own, Dialect.REVISED, json)).as("%s", input).isEqualTo(expected);
      boolean mended = call.startsWith("split") && input.get("i") instanceof Long i && i < 0;
      assertThat(answer(own, Dialect.SORTING, json))
          .as("%s", input)
          .isEqualTo(mended ? answer(unlimited, Dialect.REVISED, json) : expected);
    }
  }

  private Object text(int most) {
    return random.nextInt(50) == 0
        ? (Object) 1L
        : random
            .ints(random.nextInt(most), 0, LETTERS.size())
            .mapToObj(LETTERS::get)
            .collect(Collectors.joining());
  }

  private Object number() {
    return switch (random.nextInt(30)) {
      case 0 -> 1L << 40;
      case 1 -> 1.0;
      default -> random.nextLong(-2, 7);
    };
  }

  private static Object answer(Expression own, Dialect dialect, JsonNode input) {
    try {
      return own.evaluate(Bindings.of(dialect, _ -> input));
    } catch (ExpressionException e) {
      return e.getMessage().replace(own.failure("").getMessage(), "");
    }
  }

  private static Object answer(CelRuntime.Program library, Object input) {
    try {
      return Values.toJson(library.eval(Map.of("input", input)));
    } catch (CelEvaluationException e) {
      return Expression.cause(e);
    }
  }
}
