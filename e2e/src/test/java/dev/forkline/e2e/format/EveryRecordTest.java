package dev.forkline.e2e.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Random;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Takes made-up values of each record that is stored or sent through the positional codec. */
class EveryRecordTest {
  private final Random random = new Random(Long.getLong("seed", 1));

  /** Smile is the witness, since a record that holds an array equals no other. */
  @Test
  void itComesBackTheSame() throws Exception {
    forEachSample(
        (value, bytes) ->
            assertThat(Codec.encode(Codec.decode(bytes, value.getClass())))
                .as(value.getClass().getName())
                .isEqualTo(Codec.encode(value)));
  }

  @Test
  void itIsRefusedIfItIsCutShortOrRunsOn() throws Exception {
    forEachSample(
        (value, bytes) -> {
          for (int length : new int[] {random.nextInt(bytes.length), bytes.length + 1}) {
            assertThatThrownBy(() -> Codec.decode(Arrays.copyOf(bytes, length), value.getClass()))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("is damaged at byte");
          }
        });
  }

  @Test
  void otherDamageIsRefusedOrGivesAWholeValue() throws Exception {
    forEachSample(
        (value, bytes) -> {
          for (int round = 0; round < 8; round++) {
            int at = random.nextInt(2, bytes.length);
            int end = Math.min(bytes.length, at + (random.nextBoolean() ? 1 : random.nextInt(12)));
            Arrays.fill(bytes, at, end, (byte) (random.nextBoolean() ? -1 : random.nextInt()));
            try {
              // Encoding fails on a null that has no right to be there.
              assertThat(Codec.encode(Codec.decode(bytes, value.getClass()), Formats.NEWEST))
                  .isNotEmpty();
            } catch (UncheckedIOException e) {
              assertThat(e.getMessage()).contains("is damaged at byte");
            }
          }
        });
  }

  private void forEachSample(BiConsumer<Object, byte[]> check) throws Exception {
    var roots = new ArrayList<>(Shapes.stored());
    Shapes.sent().values().forEach(roots::addAll);
    var samples = new RandomRecords(random);
    roots.addAll(new Shapes(Formats.NEWEST, roots).records());
    for (Class<?> type : roots) {
      for (int round = 0; round < Integer.getInteger("rounds", 20); round++) {
        Object value = samples.of(type);
        check.accept(value, Codec.encode(value, Formats.NEWEST));
      }
    }
  }
}
