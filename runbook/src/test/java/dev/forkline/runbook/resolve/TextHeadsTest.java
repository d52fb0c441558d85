package dev.forkline.runbook.resolve;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextHeadsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(?i)(?P<a>x)(?<b>y)(?s-m:z)*?",
        "\\x{41}\\x41\\101\\0\\pL\\p{Greek}\\P{^Lu}\\Q)**\\E",
        "[]a-z[:^alpha:]\\d\\pL][z-\\175][z-\\x7d][z-\\x{7d}][^\\p{Lu}-]",
        "a{2,10}?b{,3}c{10,11}|^$\\b\\z"
      })
  void everyHeadOfAPatternMayBeginOne(String regex) {
    assertThat(heads(Pattern.compile(regex).pattern())).allMatch(TextHeads::mayBeginRegex);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        " {\"a\\n\\u00e9\" : [true, false, null, -0.5E+10, 0, -0, 1e3], \"é😀\": {\"\": \"\\\"\\u00e9😀\"}} ",
        "\uFEFF12.5",
        "false"
      })
  void soMayEveryHeadOfJson(String json) {
    assertThat(heads(json)).allMatch(TextHeads::mayBeginJson);
    assertThat(heads(json + "\r\n\n" + json)).allMatch(TextHeads::mayBeginJsonLines);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nope", "[1,]", "{} 1", "{\"a\" 1", "01", "\"\\q"})
  void theseBeginNoJson(String head) {
    assertThat(TextHeads.mayBeginJson(head)).isFalse();
  }

  private static Stream<String> heads(String text) {
    return IntStream.rangeClosed(0, text.length()).mapToObj(end -> text.substring(0, end));
  }
}
