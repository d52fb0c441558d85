package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.progress.ResumeIds;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.model.ArgsPattern;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Invocation;
import dev.forkline.runbook.model.ItemRows;
import dev.forkline.runbook.model.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log holds of a write turn that has begun: under an earlier leader, or in the workflow
 * that this one resumes. Another release may evaluate the step differently, and the log outranks
 * any evaluation. {@link WriteRecords} describes the log's two layouts.
 *
 * @param items its finished writes, maybe with stand-ins
 * @param open its logged writes that are not among those
 */
record BegunWrites(
    Prefix prefix,
    boolean sideBySide,
    boolean stopped,
    List<StepRecord> items,
    List<WriteDriver> open) {
  /** Null unless the log has something of the turn. */
  static @Nullable BegunWrites of(Prefix prefix, Progress progress, Writes writes) {
    boolean sideBySide = prefix.runbook().groupOf(prefix.next()) != null;
    List<StepRecord> items = progress.items();
    List<WriteDriver> open;
    if (sideBySide) {
      open =
          progress.openMembers().stream()
              .flatMap(it -> Stream.ofNullable(writes.get(prefix.writeId(it.step(), it.item()))))
              .toList();
    } else {
      WriteDriver next = writes.get(prefix.writeId(prefix.next().id(), items.size()));
      open = next == null ? List.of() : List.of(next);
    }
    return items.isEmpty() && open.isEmpty() && progress.members() == null
        ? null
        : new BegunWrites(prefix, sideBySide, progress.stop() != null, items, open);
  }

  /** Whether the log has all of it. Of a shared key it has only a digest, which nobody can read. */
  boolean needsNoEvaluation() {
    return !sideBySide && !prefix.next().isForEach() && open.getFirst().order().sharedKey() == null;
  }

  /** Whether the step may go on with this demand, since that has all that is logged. */
  boolean fits(Demand demand) {
    if (sideBySide && !prefix.next().isForEach()) {
      return true; // A member of a "together" is known by its step.
    }
    List<@Nullable Invocation> wanted = new ArrayList<>();
    if (sideBySide && demand instanceof Demand.Group(var calls, var members)) {
      members.forEach(it -> wanted.add(it.hasCall() ? calls.items().get(it.call()) : null));
    } else if (!sideBySide && demand instanceof Demand.Calls calls) {
      wanted.addAll(calls.items());
    } else {
      return false;
    }
    // With no stop, these are the work of a leader whose evaluation did not fit.
    boolean cutShort =
        !stopped
            && (items.stream().anyMatch(StepRecord::wasStopped)
                || open.stream().anyMatch(write -> write.state().halted()));
    return !cutShort
        && wanted.size() >= length()
        && (hasItems((item, sent) -> asks(wanted.get(item), sent))
            || fitsAnEarlierRun(wanted.size()))
        && open.stream().allMatch(write -> isOrdered(wanted.get(write.order().id().item()), write));
  }

  private static boolean asks(@Nullable Invocation wanted, Json sent) {
    return wanted != null && wanted.args().sameValue(sent);
  }

  /**
   * Before the third format a resume had a {@code workflow} of its own, and kept no earlier one.
   */
  private boolean fitsAnEarlierRun(int calls) {
    if (sideBySide || !ResumeIds.seesAResume(prefix.submission())) {
      return false;
    }
    List<Json> patterns = prefix.next().argsOfAnyRun(prefix.scope());
    return patterns.size() == calls
        && hasItems((item, sent) -> ArgsPattern.matches(patterns.get(item), sent));
  }

  /** A sharer's item holds the arguments of the workflow that sent the write, so any will do. */
  private boolean hasItems(BiPredicate<Integer, Json> wants) {
    return IntStream.range(0, items.size())
        .filter(at -> items.get(at).sharedFrom() == null && !items.get(at).wasStopped())
        .allMatch(at -> wants.test(numberAt(at), args(items.get(at))));
  }

  private int numberAt(int at) {
    return sideBySide ? requireNonNull(items.get(at).item()) : at;
  }

  private int length() {
    IntStream begun = open.stream().mapToInt(write -> write.order().id().item());
    return 1
        + IntStream.concat(IntStream.range(0, items.size()).map(this::numberAt), begun)
            .max()
            .orElse(-1);
  }

  /** Release 0.1 may have spelt its key otherwise. */
  private boolean isOrdered(@Nullable Invocation wanted, WriteDriver write) {
    KeyId logged = write.order().sharedKey();
    String key =
        wanted == null || wanted.sharedKey() == null ? null : Digests.of(wanted.sharedKey());
    return (sideBySide
            || prefix.dialect() == Dialect.ORIGINAL
            || Objects.equals(key, logged == null ? null : logged.digest()))
        && asks(wanted, write.args());
  }

  /**
   * For a turn that does not fit. A lone write goes on as it is logged, and a list sends no more.
   */
  boolean haltIfAList() {
    if (prefix.next().isForEach()) {
      open.forEach(write -> write.halt(false));
    }
    return prefix.next().isForEach();
  }

  /** A demand that calls for nothing but what is logged. */
  Demand demand() {
    Step step = prefix.next();
    ItemRows unknown =
        step.continuesPerItem()
            ? new ItemRows(Collections.nCopies(length(), new ItemRows.Item(Json.NULL, null)))
            : null;
    if (sideBySide) {
      return new Demand.Group(
          new Demand.Calls(List.of(), true, unknown),
          Collections.nCopies(length(), Demand.Group.Member.uncalled("it was not sent")));
    }
    var calls = new ArrayList<Invocation>();
    items.forEach(item -> calls.add(new Invocation(args(item), null)));
    // A lone write's record takes its arguments from the write.
    open.forEach(it -> calls.add(new Invocation(step.isForEach() ? it.args() : Json.NULL, null)));
    return new Demand.Calls(calls, step.isForEach(), unknown);
  }

  private Json args(StepRecord item) {
    return prefix.stored().load(requireNonNull(item.args()));
  }
}
