package dev.forkline.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LabellingTest {
  enum Colour {
    RED,
    @Since(Formats.SECOND)
    BLUE
  }

  sealed interface Shape {}

  record Dot(Colour colour, @Since(Formats.SECOND) @Nullable String note) implements Shape {}

  @Since(Formats.SECOND)
  record Ring() implements Shape {}

  record Drawing(List<Shape> shapes, Map<Colour, Integer> inks) {}

  @Test
  void whatUsesNothingNewStaysReadableByTheFirstRelease() {
    assertThat(formatOf(new Dot(Colour.RED, null), Colour.RED)).isEqualTo(Formats.FIRST);
  }

  @Test
  void anythingNewAtAnyDepthRaisesTheLabel() {
    assertThat(formatOf(new Dot(Colour.RED, "a component"), Colour.RED)).isEqualTo(Formats.SECOND);
    assertThat(formatOf(new Dot(Colour.BLUE, null), Colour.RED)).isEqualTo(Formats.SECOND);
    assertThat(formatOf(new Ring(), Colour.RED)).isEqualTo(Formats.SECOND);
    assertThat(formatOf(new Dot(Colour.RED, null), Colour.BLUE)).isEqualTo(Formats.SECOND);
  }

  @Test
  void aNamedFormatIsTheLabel() {
    record Rise(@NamesFormat int format) {}

    assertThat(Codec.formatOf(Codec.encode(new Rise(Formats.FOURTH)))).isEqualTo(Formats.FOURTH);
  }

  @Test
  void aLaterFormatIsRefusedRatherThanReadInPart() {
    byte[] bytes = Codec.encode(new Ring());
    bytes[0] = Formats.NEWEST + 1;

    assertThatThrownBy(() -> Codec.decode(bytes, Shape.class))
        .hasMessageContaining("Upgrade this node");
  }

  private static int formatOf(Shape shape, Colour ink) {
    var drawing = new Drawing(List.of(shape), Map.of(ink, 1));
    byte[] bytes = Codec.encode(drawing);
    assertThat(Codec.decode(bytes, Drawing.class)).isEqualTo(drawing);
    return Codec.formatOf(bytes);
  }
}
