package dev.forkline.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.history.AnswerPlan;
import dev.forkline.core.history.BatchPacker;
import dev.forkline.core.history.StoredValues;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.ValuePiece;
import dev.forkline.runbook.Json;
import dev.forkline.store.history.Compressor;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PiecesTest extends StoreFixture {
  private final Random random = new Random(1);
  private final Facts facts = Facts.of("a", 5);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAnswerIsSmallAndItsValuesComeInPiecesInEitherFormat(boolean packed) throws Exception {
    List<Json> outputs =
        List.of(1_000_000, 30_000, 30_000, 30_000, 30_000, 30_000, 4 * ValuePiece.BYTES - 2, 8)
            .stream()
            .map(bytes -> Facts.noise(random, bytes))
            .toList();
    run(outputs, packed);
    store.restore(snapshot("s"));

    var found = (Reply.Found) plan().read(store, AnswerPlan.INLINE_BYTES);

    assertThat(found.steps())
        .map(step -> requireNonNull(step.output()).standIn() != null)
        .containsExactly(true, false, false, false, false, true, true, false);
    assertThat(new StoredValues(store, found.submission()).load(found.steps()))
        .map(StepRecord::output)
        .isEqualTo(outputs);
    assertThat(StoredValues.piece(store, piece(found, 7)))
        .isEqualTo(ValuePiece.cut(outputs.getFirst(), 7));
  }

  @ParameterizedTest
  @ValueSource(ints = {Formats.THIRD, Formats.FIFTH, Formats.SIXTH})
  void anOutputThatCameCompressedIsStoredAndReadLikeAnyOther(int format) throws Exception {
    // The noise makes one block longer than its text.
    String noise = Facts.noise(random, 2 * ValuePiece.BYTES).toString();
    List<Json> outputs =
        List.of(
            Json.parse("[" + "\"again\",".repeat(100_000) + noise + "]"),
            Json.parse("[" + "\"again\",".repeat(500) + "1.50]"));
    store.apply(Compressor.pack(facts.start(), format), format);
    for (int index = 0; index < outputs.size(); index++) {
      Batch step = facts.step(index, outputs.get(index).compressed());
      byte[] entry = Codec.encode(Compressor.pack(step, format), format);
      if (format == Formats.SIXTH) {
        assertThat(entry).hasSizeLessThan(outputs.get(index).size() / 2);
      }
      store.apply(Codec.decode(entry, Batch.class), format);
    }
    store.apply(facts.end(outputs.size(), Status.COMPLETED, HOUR), format);
    store.restore(snapshot("s"));

    var found = (Reply.Found) plan().readWhole(store);

    assertThat(found.steps()).map(StepRecord::output).isEqualTo(outputs);
    assertThat(requireNonNull(found.steps().getLast().output()).blocks() != null)
        .isEqualTo(format == Formats.SIXTH);
  }

  @Test
  void piecesGoWithTheirHistory() throws Exception {
    run(List.of(Facts.noise(random, 3_000_000)), true);
    snapshot("full");
    AnswerPlan plan = plan();
    ValuePiece piece = piece((Reply.Found) plan.read(store, 0), 0);
    assertThat(store.diskBytes()).isGreaterThan(2_000_000);

    expireAt(8 * DAY);

    assertThat(StoredValues.piece(store, piece)).isNull();
    assertThat(plan.readWhole(store)).isEqualTo(new Reply.Expired(Status.COMPLETED));
    assertThat(store.diskBytes()).isLessThan(100_000);
  }

  @Test
  void aLaterWorkflowOfTheSameIdNeverFillsAnEarlierOnesAnswer() {
    run(List.of(Facts.noise(random, 1000)), true);
    AnswerPlan plan = plan();
    ValuePiece piece = piece((Reply.Found) plan.read(store, 0), 0);

    Facts.of("a", 2 * DAY).run(store, Facts.noise(random, 1000), 2 * DAY);

    assertThat(StoredValues.piece(store, piece)).isNull();
    assertThat(plan.read(store, 0)).isEqualTo(new Reply.Expired(Status.COMPLETED));
  }

  private void run(List<Json> outputs, boolean packed) {
    store.apply(facts.start());
    for (int index = 0; index < outputs.size(); index++) {
      Batch step = facts.step(index, outputs.get(index));
      store.apply(packed ? BatchPacker.pack(step, BatchPacker.INLINE_BYTES) : step);
    }
    store.apply(facts.end(outputs.size(), Status.COMPLETED, HOUR));
  }

  private AnswerPlan plan() {
    var remarks = Reply.Remarks.of(null);
    return new AnswerPlan(
        facts.key(), requireNonNull(store.progress(facts.key())), 0, false, remarks);
  }

  private ValuePiece piece(Reply.Found found, int number) {
    Json first = requireNonNull(found.steps().getFirst().output());
    return new ValuePiece(
        facts.key(), facts.startedAt(), requireNonNull(first.standIn()).id(), number);
  }
}
