package dev.forkline.runbook;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.json.CompressedText;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.Usage;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A compressed value differs from its text only in what it costs. */
class CompressedJsonTest {
  /** Each shorter one follows a longer, whose end is still in the array that they are read in. */
  static Stream<String> texts() {
    return Stream.of(
        rows(20_000),
        textOf(2 * CompressedText.BLOCK_BYTES),
        textOf(CompressedText.BLOCK_BYTES + 1),
        rows(100),
        "{\"\\u0061\":1.50,\"rows\":\"" + "é".repeat(400) + "\"}",
        "1".repeat(400),
        "1".repeat(300),
        textOf(200));
  }

  private static String rows(int count) {
    return IntStream.range(0, count)
        .mapToObj("{\"host\":\"web-%d\",\"load\":1.50e0}"::formatted)
        .collect(Collectors.joining(",", "{\"rows\":[", "],\"a\":\"last\"}"));
  }

  private static String textOf(int bytes) {
    return '"' + "x".repeat(bytes - 2) + '"';
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("texts")
  void itIsTheSameValue(String text) {
    Json plain = Json.parse(text);
    Json compressed = plain.compressed();

    assertThat(compressed.blocks()).hasSizeLessThan(plain.size());
    assertThat(compressed).isEqualTo(plain).hasSameHashCodeAs(plain).hasToString(text);
    assertThat(plain).isEqualTo(compressed);
    assertThat(compressed.size()).isEqualTo(plain.size());
    assertThat(compressed.digest()).isEqualTo(plain.digest());
    assertThat(Json.array(List.of(compressed, Json.NULL, compressed)))
        .hasToString("[" + text + ",null," + text + "]");
    for (Usage usage : List.of(Usage.whole(), Usage.whole().under("a"), Usage.kind())) {
      assertThat(treeOf(compressed.view(usage))).isEqualTo(usage.read(plain.bytes()));
    }
  }

  private static JsonNode treeOf(JsonNode view) {
    LazyView lazy = LazyView.in(view);
    return lazy == null ? view : Json.inOrder(lazy.tree()).tree();
  }

  @Test
  void oneOfTheSameSizeIsAnother() {
    Json one = Json.parse(textOf(300));
    Json other = Json.parse(textOf(300).replace('x', 'y'));

    assertThat(one.compressed()).isNotEqualTo(other.compressed()).isNotEqualTo(other);
  }

  @Test
  void whatWouldGainLittleStaysText() {
    byte[] noise = new byte[300_000];
    new Random(1).nextBytes(noise);

    assertThat(Json.parse(textOf(100)).compressed().blocks()).isNull();
    assertThat(Json.parse('"' + Base64.getEncoder().encodeToString(noise) + '"').compressed())
        .extracting(Json::blocks)
        .isNull();
  }

  @Test
  void theStoredFormNeverChanges() {
    byte[] blocks = HexFormat.of().parseHex("0000000c" + "2f227801" + "00ae5078" + "78787822");

    assertThat(Json.trusted(blocks, 200)).hasToString(textOf(200));
  }

  @Test
  void damageIsNeverReadAsText() {
    Json whole = Json.parse(rows(100)).compressed();
    byte[] blocks = requireNonNull(whole.blocks());

    for (Json damaged :
        List.of(
            Json.trusted(Arrays.copyOf(blocks, blocks.length - 1), whole.size()),
            Json.trusted(blocks, whole.size() + 1),
            Json.trusted(blocks, whole.size() - 1))) {
      assertThatIllegalArgumentException().isThrownBy(damaged::bytes);
    }
  }
}
