package dev.forkline.runbook;

import static dev.forkline.runbook.Fixtures.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  record Holder(Json value) {}

  @Test
  void parsingKeepsTheTokensAndPutsThemOnOneLine() {
    assertThat(Json.parse("\ufeff {\"b\" : 1.50,\r\n\t\"a\": \"x \\\" \\\\\" }\n"))
        .hasToString("{\"b\":1.50,\"a\":\"x \\\" \\\\\"}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "{",
        "{} {}",
        "[1,]",
        "{'a':1}",
        "NaN",
        "01",
        "1e999",
        "\"a\nb\"",
        "\"\\x\"",
        "1\0",
        "\0{\0}"
      })
  void refusesWhatIsNotJson(String text) {
    assertThatThrownBy(() -> Json.parse(text)).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void refusesTextThatIsNotUtf8() {
    assertThatThrownBy(() -> Json.parse(new byte[] {'"', (byte) 0xE9, '"'}))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void nestingIsBounded() {
    String deepest = "[".repeat(Limits.MAX_JSON_DEPTH) + "]".repeat(Limits.MAX_JSON_DEPTH);
    assertThat(Json.of(Json.parse(deepest).tree())).hasToString(deepest);
    assertThatThrownBy(() -> Json.parse("[" + deepest + "]")).hasMessageContaining("200 levels");
  }

  @Test
  void equalTreesHaveOneTextAndDigest() {
    Json one = Json.of(json("{'b':[1e2,9007199254740993],'a':'\\u00e9'}").tree());
    assertThat(one).isEqualTo(json("{'a':'é','b':[100.0,9007199254740993]}"));
    assertThat(one.digest()).hasSize(32).isNotEqualTo(Json.NULL.digest());
  }

  @Test
  void sameValueComparesNumbersAsNumbers() {
    assertThat(json("{'a':1,'b':2}").sameValue(json("{'b':2.0,'a':1}"))).isTrue();
    assertThat(json("7").sameValue(json("'7'"))).isFalse();
    assertThat(json("9007199254740993").sameValue(json("9007199254740992"))).isFalse();
  }

  @Test
  void jacksonWritesItRawAndReadsItBack() throws IOException {
    var mapper = new ObjectMapper();
    var holder =
        new Holder(Json.array(List.of(json("{'z':1.10,'a':0.1000000000000000055}"), Json.NULL)));
    String text = mapper.writeValueAsString(holder);
    assertThat(text).isEqualTo("{\"value\":[{\"z\":1.10,\"a\":0.1000000000000000055},null]}");
    assertThat(mapper.readValue(text, Holder.class)).isEqualTo(holder);
    assertThat(mapper.valueToTree(holder).at("/value/0/z").doubleValue()).isEqualTo(1.1);
  }

  /** Half a surrogate pair, a code point past the last, and two overlong spellings. */
  @ParameterizedTest
  @ValueSource(strings = {"eda080", "f4908080", "c080", "e08080"})
  void refusesAStringThatOnlyLooksLikeUtf8(String hex) {
    byte[] text = HexFormat.of().parseHex("22" + hex + "22");

    assertThatThrownBy(() -> Json.parse(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("UTF-8");
  }
}
