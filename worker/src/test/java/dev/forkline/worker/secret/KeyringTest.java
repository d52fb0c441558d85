package dev.forkline.worker.secret;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyringTest {
  private static final List<String> ESCAPES =
      List.of("%%%02x", "%%25%02X", "\\u%04x", "\\x%02x", "&#%d;", "&#x%x;");

  @ParameterizedTest
  @ValueSource(
      strings = {"plainToken0123456789abc", "a b/c&d\"e\\f\ng", "pässwört-1", "!#$%&()*", "1234"})
  void aSkimPassesOverNoReplyThatHoldsTheSecret(String secret) {
    var keyring = new Keyring(_ -> null);
    keyring.remember(secret);
    var random = new Random(1);
    int masked = 0;
    for (int round = 0; round < 2_000; round++) {
      String escape = ESCAPES.get(random.nextInt(ESCAPES.size()));
      var echo = new StringBuilder();
      secret
          .chars()
          .mapToObj(it -> random.nextInt(8) == 0 ? escape.formatted(it) : Character.toString(it))
          .forEach(echo::append);
      String text = random.nextBoolean() ? echo.toString() : echo.toString().replace(' ', '+');
      Json reply = Json.of(TextNode.valueOf(text));

      assertThat(keyring.scrub(reply)).isEqualTo(keyring.scrubEachValue(reply));
      masked += keyring.scrub(reply).equals(reply) ? 0 : 1;
    }
    assertThat(masked).isGreaterThan(500);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          key_a.b/c+d= | key&lowbar;a&period;b&sol;c&plus;d&equals;
          key/abc      | key&#x0002f;abc
          key/abc      | key&#0000047;abc
          key/xyz      | key&#47xyz
          key/abc      | key&amp;#x2F;abc
          keyAbc       | key&amp;#65;bc
          key/abc      | key\\u0026#47;abc
          key+abc      | key abc
          clé-😀-abc   | cl&eacute;-&#x1F600;-abc
          a&b;c/def    | a&amp;b;c&sol;def
          a%25b/def    | a%25b&sol;def
          """)
  void aSecretIsFoundUnderAnyReferenceOfHtml(String secret, String echo) {
    var keyring = new Keyring(_ -> null);
    keyring.remember(secret);

    assertThat(keyring.scrub("bad " + echo + "!")).isEqualTo("bad [secret]!");
    assertThat(keyring.scrub(Json.of(TextNode.valueOf(echo))).tree().asText())
        .isEqualTo("[secret]");
  }

  @Test
  void ofALargeErrorOnlyTheStartIsMaskedAndNoHalfOfASecretIsLeftAtTheCut() {
    var keyring = new Keyring(_ -> null);
    keyring.remember("QQQQQQQQ-token");
    for (int spaces = 65_000; spaces < 67_000; spaces += 7) {
      String text = " ".repeat(spaces) + "QQQQQQQQ-token" + " ".repeat(300_000);

      assertThat(keyring.scrub(text)).hasSizeLessThan(70_000).doesNotContain("Q");
      assertThat(new String(keyring.scrub(text.getBytes(UTF_8)), UTF_8))
          .hasSizeLessThan(70_000)
          .doesNotContain("Q");
    }
  }
}
