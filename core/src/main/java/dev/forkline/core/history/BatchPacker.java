package dev.forkline.core.history;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Slice;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeptSignal;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns a leader's batch into the one that is logged. Large values leave their records, and steps
 * are encoded as every replica will store them.
 */
public final class BatchPacker {
  /** The largest value that stays in its record. */
  public static final int INLINE_BYTES = 32 << 10;

  /** Every replica keeps a step's items in memory, and there may be a thousand. */
  private static final int ITEMS_PER_VALUE = 256;

  private final int inlineBytes;
  private final Function<StepRecord, Slice> encoder;
  private final List<Fact> facts = new ArrayList<>();

  /** They follow the records, since a store takes values only of a workflow that has started. */
  private final List<Fact> values = new ArrayList<>();

  private BatchPacker(int inlineBytes, Function<StepRecord, Slice> encoder) {
    this.encoder = encoder;
    this.inlineBytes = inlineBytes;
  }

  public static Batch pack(Batch batch, int inlineBytes) {
    return pack(batch, inlineBytes, Formats.OLDEST_LINKED);
  }

  /** For a cluster that has reached this format. */
  public static Batch pack(Batch batch, int inlineBytes, int format) {
    return pack(batch, inlineBytes, step -> Slice.of(Codec.encode(step, format)));
  }

  public static Batch pack(Batch batch, int inlineBytes, Function<StepRecord, Slice> encoder) {
    var packer = new BatchPacker(inlineBytes, encoder);
    for (Fact fact : batch.facts()) {
      packer.facts.add(packer.pack(fact));
      packer.facts.addAll(packer.values);
      packer.values.clear();
    }
    return new Batch(packer.facts);
  }

  private Fact pack(Fact fact) {
    return switch (fact) {
      case Fact.Started(var submission) ->
          new Fact.Started(
              submission.withInput(
                  requireNonNull(
                      put(submission.key(), ValueId.INPUT, submission.input(), inlineBytes))));
      case Fact.StepCommitted(var key, int index, var step) -> {
        Json args = put(key, ValueId.args(index), step.args(), inlineBytes);
        Json output = put(key, ValueId.output(index), step.output(), inlineBytes);
        yield new Fact.StepEncoded(key, index, encoder.apply(step.withValues(args, output)));
      }
      case Fact.ItemsChanged(var key, int step, int kept, var added) ->
          new Fact.ItemsChanged(key, step, kept, items(key, step, kept, added));
      case Fact.Advanced(var key, var runbook, long startedAt, var progress) ->
          new Fact.Advanced(
              key,
              runbook,
              startedAt,
              progress.withPhase(phase(key, progress)).withSignalBodies(it -> body(key, it)));
      default -> fact;
    };
  }

  private List<StepRecord> items(WorkflowKey key, int step, int first, List<StepRecord> added) {
    int limit = inlineBytes / ITEMS_PER_VALUE;
    var packed = new ArrayList<StepRecord>(added.size());
    for (StepRecord item : added) {
      int at = first + packed.size();
      packed.add(
          item.withValues(
              put(key, new ValueId(ValueId.Kind.ITEM_ARGS, step, at), item.args(), limit),
              put(key, new ValueId(ValueId.Kind.ITEM_OUTPUT, step, at), item.output(), limit)));
    }
    return packed;
  }

  private @Nullable Json body(WorkflowKey key, KeptSignal signal) {
    var id = new ValueId(ValueId.Kind.SIGNAL, signal.index(), 0);
    return put(key, id, signal.body(), inlineBytes / ITEMS_PER_VALUE);
  }

  private Phase phase(WorkflowKey key, Progress progress) {
    return switch (progress.phase()) {
      case Phase.Ended end -> end.withOutput(put(key, ValueId.RESULT, end.output(), inlineBytes));
      case Phase.Doubting(var step, var doubt, var ofGroup) -> {
        var id = new ValueId(ValueId.Kind.DOUBT, progress.committed(), doubt.write().item());
        Json args = requireNonNull(put(key, id, doubt.args(), inlineBytes));
        yield new Phase.Doubting(step, doubt.withArgs(args), ofGroup);
      }
      default -> progress.phase();
    };
  }

  private @Nullable Json put(WorkflowKey key, ValueId id, @Nullable Json value, int limit) {
    // Readers tell JSON's null from other values without loading them.
    if (value == null
        || value.standIn() != null
        || value.size() <= Math.max(limit, Json.NULL.size())) {
      return value;
    }
    values.add(new Fact.ValueLogged(key, id.number(), value));
    return id.standIn(value.size());
  }
}
