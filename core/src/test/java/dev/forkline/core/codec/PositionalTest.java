package dev.forkline.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.runbook.Json;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PositionalTest {
  private enum Colour {
    RED
  }

  private sealed interface Shape {}

  private record Dot(Colour colour, boolean filled) implements Shape {}

  private record Drawing(
      List<Shape> shapes, Map<String, Long> inks, @Nullable Json note, double scale) {}

  private record Chain(int number, List<String> names, @Nullable Chain next) {}

  private record Envelope(Slice body) {}

  @Test
  void theBytesOfTheFourthFormatNeverChange() {
    var drawing =
        new Drawing(List.of(new Dot(Colour.RED, true)), Map.of("é", -65L), Json.parse("7"), 2);
    String hex = "0450 01 01 0d29 00 3c71 01 01 02c3a9 8101 000137 02";

    assertThat(encode(drawing)).isEqualTo(bytes(hex));
    assertThat(Codec.decode(bytes(hex), Drawing.class)).isEqualTo(drawing);
  }

  @Test
  void anOlderClusterGetsWhatItsNodesRead() {
    var dot = new Dot(Colour.RED, true);

    assertThat(Codec.encode(dot, Formats.THIRD)).isEqualTo(Codec.encode(dot));
  }

  @Test
  void aMemberReadsAsItselfOrAsItsInterface() {
    var dot = new Dot(Colour.RED, false);

    assertThat(Codec.decode(encode(dot), Shape.class)).isEqualTo(dot);
    assertThat(Codec.decode(encode(dot), Dot.class)).isEqualTo(dot);
  }

  @Test
  void aComponentThatWasAddedLastIsNullInOlderBytes() {
    record Before(int number, List<String> names) {}

    assertThat(Codec.decode(encode(new Before(7, List.of("a"))), Chain.class))
        .isEqualTo(new Chain(7, List.of("a"), null));
  }

  @Test
  void aSliceIsAViewOfItsMessageAndIsSpelledLikeAnArray() {
    record Plain(byte[] body) {}
    var envelope = new Envelope(new Slice(new byte[] {1, 2, 3}, 1, 2));
    byte[] message = encode(envelope);

    assertThat(Codec.decode(message, Envelope.class).body().array()).isSameAs(message);
    assertThat(message).isEqualTo(encode(new Plain(new byte[] {2, 3})));
    assertThat(Codec.encode(envelope)).isEqualTo(Codec.encode(new Plain(new byte[] {2, 3})));
    assertThat(Codec.decode(Codec.encode(envelope), Envelope.class)).isEqualTo(envelope);
  }

  @Test
  void aCompressedValueStaysSoOnlyFromTheSixthFormatOn() {
    Json text = Json.parse("[" + "\"again\",".repeat(100) + "0]");
    var plain = new Drawing(List.of(), Map.of(), text, 1);
    var compressed = new Drawing(List.of(), Map.of(), text.compressed(), 1);
    byte[] message = Codec.encode(compressed, Formats.SIXTH);

    assertThat(message).hasSizeLessThan(text.size() / 4);
    assertThat(Codec.decode(message, Drawing.class)).isEqualTo(plain);
    assertThat(Codec.encode(Codec.decode(message, Drawing.class), Formats.SIXTH))
        .isEqualTo(message);
    for (int format = Formats.FIRST; format < Formats.SIXTH; format++) {
      assertThat(Codec.encode(compressed, format)).isEqualTo(Codec.encode(plain, format));
    }
    assertThatThrownBy(() -> Codec.decodeUntrusted(message, Drawing.class))
        .hasMessageContaining("a value is compressed");
    assertThatThrownBy(() -> Codec.decodeWithin(10, message, Drawing.class))
        .hasMessageContaining("a value is compressed");
  }

  @Test
  void halfASurrogatePairIsMendedAsInSmile() {
    var chain = new Chain(0, List.of("a\ud800b"), null);

    assertThat(Codec.decode(encode(chain), Chain.class))
        .isEqualTo(Codec.decode(Codec.encode(chain), Chain.class));
  }

  @ParameterizedTest
  @CsvSource({
    "00 00 ffffffff07,             1,      a length runs past its end",
    "00 00 01 ffffffffffffffffff01, 1,     a length runs past its end",
    "00 8080808010 00,             1,      a number is too large",
    "ff,                           20,     a number is too large",
    "02 00 00,                     1,      an unknown component",
    "01 00 00,                     100000, nested too deeply",
    "00,                           1,      cut short"
  })
  void hostileBytesGetAClearRefusal(String hex, int times, String why) {
    assertThatThrownBy(() -> Codec.decode(bytes("0450" + hex.repeat(times)), Chain.class))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContainingAll("This Chain is damaged at byte", why);
  }

  private static byte[] encode(Object value) {
    return Codec.encode(value, Formats.FOURTH);
  }

  private static byte[] bytes(String hex) {
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }
}
