package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.progress.ResumeIds;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.ArgsPattern;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.ItemRows;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.expression.Dialect;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the log holds of a write step that has begun: under an earlier leader, or in the workflow
 * that this one resumes. Another release may evaluate the step differently, and the log outranks
 * any evaluation.
 *
 * @param items its finished writes, maybe with stand-ins
 * @param open the write that follows those, if it is logged
 */
record BegunStep(Prefix prefix, List<StepRecord> items, @Nullable WriteDriver open) {
  /** Null unless the step whose turn it is has a logged item or write. */
  static @Nullable BegunStep of(Prefix prefix, List<StepRecord> items, Writes writes) {
    WriteDriver open = writes.get(prefix.writeId(prefix.next().id(), items.size()));
    return items.isEmpty() && open == null ? null : new BegunStep(prefix, items, open);
  }

  /** Whether the log has all of it. Of a shared key it has only a digest, which nobody can read. */
  boolean needsNoEvaluation() {
    return !prefix.next().isForEach() && requireNonNull(open).order().sharedKey() == null;
  }

  /** Whether the step may go on with this demand, since that begins with all that is logged. */
  boolean fits(Demand demand) {
    if (!(demand instanceof Demand.Calls calls)
        || calls.items().size() < items.size() + (open == null ? 0 : 1)) {
      return false;
    }
    List<Json> wanted = calls.items().stream().map(Invocation::args).toList();
    return (itemsBegin(wanted, Json::sameValue) || fitsAnEarlierRun(wanted.size()))
        && (open == null || isOrdered(calls.items().get(items.size()), open));
  }

  /**
   * Before the third format a resume had a {@code workflow} of its own, and kept no earlier one.
   */
  private boolean fitsAnEarlierRun(int calls) {
    if (!ResumeIds.seesAResume(prefix.submission())) {
      return false;
    }
    List<Json> patterns = prefix.next().argsOfAnyRun(prefix.scope());
    return patterns.size() == calls && itemsBegin(patterns, ArgsPattern::matches);
  }

  /** A sharer's item holds the arguments of the workflow that sent the write, so any will do. */
  private boolean itemsBegin(List<Json> wanted, BiPredicate<Json, Json> gives) {
    return IntStream.range(0, items.size())
        .filter(index -> items.get(index).sharedFrom() == null)
        .allMatch(index -> gives.test(wanted.get(index), args(items.get(index))));
  }

  /** Release 0.1 may have spelt its key otherwise. */
  private boolean isOrdered(Invocation wanted, WriteDriver write) {
    KeyId logged = write.order().sharedKey();
    String key = wanted.sharedKey() == null ? null : Digests.of(wanted.sharedKey());
    return (prefix.dialect() == Dialect.ORIGINAL
            || Objects.equals(key, logged == null ? null : logged.digest()))
        && write.args().sameValue(wanted.args());
  }

  /** The calls that are logged, and no others. */
  Demand.Calls demand() {
    Step step = prefix.next();
    var calls = new ArrayList<Invocation>();
    items.forEach(item -> calls.add(new Invocation(args(item), null)));
    if (open != null) {
      // A single write's record takes its arguments from the write.
      calls.add(new Invocation(step.isForEach() ? open.args() : Json.NULL, null));
    }
    var unknown =
        new ItemRows(Collections.nCopies(calls.size(), new ItemRows.Item(Json.NULL, null)));
    return new Demand.Calls(calls, step.isForEach(), step.continuesPerItem() ? unknown : null);
  }

  private Json args(StepRecord item) {
    return prefix.stored().load(requireNonNull(item.args()));
  }
}
