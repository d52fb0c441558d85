package dev.forkline.runbook.file;

import static dev.forkline.runbook.Fixtures.problems;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** YAML that would lose a part of what was written. */
class LostTextTest {
  private static final String STEP = "kind: runbook\nname: r\nsteps:\n- id: a\n  tool: page\n";
  private static final String TOOL = "kind: tool\nname: t\neffect: read\nurl: http://h\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        STEP + "  idempotency_window: 1m\n  idempotency_key: ticket #${{ input.ticket }}",
        STEP + "  idempotency_window: 1m\n  idempotency_key: ticket  # ${{ input.ticket }}",
        STEP + "  idempotency_window: 1m\n  idempotency_key: tell #ops",
        STEP + "  args:\n    text: see the ticket\n      #${{ input.ticket }} now",
        STEP + "  for_each:\n  - tell #ops",
        STEP + "x-text: &text tell\t#ops",
        STEP + "output: tell ##ops",
        STEP + "inputs:\n  to:\n    type: string\n    default: tell #ops",
        STEP + "- id: b\n  end: failed\n  reason: ask #ops",
        TOOL + "headers:\n  X-To: tell #ops"
      })
  void aHashDoesNotCutFreeText(String file) {
    assertThat(problems(file)).singleElement().asString().contains("drops everything from #");
    assertThat(problems(file.replace("\n", "\r\n") + "\r\n")).hasSize(1);
  }

  @Test
  void anyValueOfAnInputIsFreeTextButNoneOfAConfig() {
    var file = new SourceFile("f.yaml", "zone: tell #ops".getBytes(UTF_8));

    assertThatThrownBy(() -> Documents.readInput(file)).hasMessageContaining("drops everything");
    assertThat(Documents.readValue(file)).hasToString("{\"zone\":\"tell\"}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        STEP
            + "  if: >\n    input.errors > 100 // an outage\n    && input.env != 'prod' // not there\n",
        STEP + "  if: input.errors > 100 // an outage\n    && input.env != 'prod'\n",
        STEP + "  if: 'input.errors > 100 // it''s bad\n    && input.prod'\n",
        STEP + "  args:\n    n: >\n      At ${{ input.a // one\n      + input.b }}\n",
        STEP + "  if: >\n    input.errors > 100 //\n    && input.prod\n",
        "x-guard: &guard >-\n  input.a // one\n  && input.b\n" + STEP + "  if: *guard",
        TOOL + "outcome: >\n  status == 404 // gone\n  ? 'applied' : null\n"
      })
  void aCommentDoesNotSwallowTheNextLine(String file) {
    assertThat(problems(file)).singleElement().asString().contains("| block");
    assertThat(problems(file.replace("\n", "\r\n"))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"n~: 1", "~~n: 1", "n: 1~", "n: ~1", "f:\n      n:~1", "f:\n      -~a"})
  void aNonBreakingSpaceIsNotTakenForAPlainOne(String args) {
    assertThat(problems(STEP + "  args:\n    " + args.replace('~', '\u00a0')))
        .singleElement()
        .asString()
        .contains("non-breaking");
  }

  @Test
  void aNonBreakingSpaceMayStandInATextOrInQuotes() {
    assertThat(problems(STEP + "  args:\n    a: 5\u00a0GB\n    b: '\u00a0'")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {">", ">5", "|", "|-"})
  void anOperatorIsNotTakenForAnEmptyBlock(String value) {
    assertThat(problems(STEP + "  args:\n    op: " + value + "\n    n: 1"))
        .singleElement()
        .asString()
        .contains("this one is empty");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        STEP
            + "  timeout: 5s #slow\n  if: input.a #why\n  description: >\n  args:\n    a: b # see ${{ c }}",
        STEP + "  if: |\n    input.a // one\n    && input.b // two\n",
        STEP + "  if: >\n    input.a == 'http://h'\n    && input.b // two\n    // three\n",
        STEP + "  if: >\n    input.a\n    && input.b //\n    //see http://h\n",
        STEP + "  if: >\n    input.a\n    && input.b //\u3000wide\n",
        STEP + "  args:\n    a: b\n    #c: ${{ d }}\n    e: f\n    # ${{ g }} is gone\n",
        STEP + "  if: 'input.a\n    && input.b // it''s the last'\n",
        STEP + "  args:\n    text: >\n      input at http://h/${{ input.a }}\n      and more\n"
      })
  void aCommentThatLosesNothingIsWelcome(String file) {
    assertThat(problems(file)).isEmpty();
  }
}
