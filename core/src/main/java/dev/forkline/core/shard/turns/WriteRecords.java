package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.forkline.core.state.GroupMember;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Invocation;
import dev.forkline.runbook.model.ItemRows;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.WriteGroup;
import dev.forkline.runbook.resolve.OutputCheck;
import dev.forkline.runbook.scope.Scope;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What has become of each write of a turn, by its place. What is logged of a write outranks what it
 * is evaluated as, since another release may have evaluated it otherwise.
 *
 * <p>The log has two layouts, and this class hides them:
 *
 * <ul>
 *   <li><b>Side by side</b>, for {@code together} and {@code at_once}. Each write is logged as an
 *       item, with its place, when it is settled. The open ones are the progress's members.
 *   <li><b>In order</b>, for any other step. The items are its first calls, and the next call is
 *       the open one. A write that ends the step is no item: the step's record follows in the same
 *       move. So a lone write is logged only once, and a resume sends a failed item again.
 * </ul>
 */
final class WriteRecords {
  private final TurnParts parts;
  private final TurnHost host;
  private final StepRecorder recorder;
  private final WriteGroup group;
  private final boolean sideBySide;
  private final List<Demand.Group.Member> members;
  private final boolean diverged;

  /** By place, where its record is among the progress's items, or -1. */
  private final int[] logged;

  /** In order: the write that has ended the step. */
  private @Nullable StepRecord unlogged;

  /**
   * In order: whether a reply of this turn has passed the bound. A resume inherits such replies.
   */
  private boolean overflowed;

  /** With {@code diverged}, the members are only those that the log has. */
  WriteRecords(
      TurnParts parts, StepRecorder recorder, List<Demand.Group.Member> members, boolean diverged) {
    this.parts = parts;
    this.recorder = recorder;
    this.members = members;
    this.diverged = diverged;
    host = parts.host();
    WriteGroup declared = host.prefix().runbook().groupOf(recorder.step());
    sideBySide = declared != null;
    group = declared != null ? declared : new WriteGroup(List.of(recorder.step()), 1);
    logged = new int[members.size()];
    Arrays.setAll(
        logged, place -> !sideBySide && itemAt(place) < items().size() ? itemAt(place) : -1);
    for (int at = 0; sideBySide && at < items().size(); at++) {
      StepRecord item = items().get(at);
      logged[group.isList() ? requireNonNull(item.item()) : placeOfStep(item.id())] = at;
    }
  }

  private int placeOfStep(String id) {
    return Lists.transform(group.steps(), Step::id).indexOf(id);
  }

  WriteGroup group() {
    return group;
  }

  boolean areSideBySide() {
    return sideBySide;
  }

  boolean isLone() {
    return !sideBySide && !group.isList();
  }

  @Nullable StepRecord unlogged() {
    return unlogged;
  }

  /** Whether the step has ended in a way that the log does not show, so must be confirmed now. */
  boolean haveJustEnded() {
    return unlogged != null || overflowed;
  }

  /** As its write's id has it. In order, only the items that have a call are counted. */
  int itemAt(int place) {
    return !sideBySide ? members.get(place).call() : group.isList() ? place : 0;
  }

  /** How many of these first places the step's record shows. */
  int shown(int reached) {
    return sideBySide
        ? reached
        : IntStream.range(0, size()).filter(this::awaitsWrite).findFirst().orElse(size());
  }

  /** Null unless it is a list whose length is known. */
  @Nullable Integer itemCount() {
    if (!group.isList() || (diverged && !sideBySide)) {
      return null;
    }
    return sideBySide ? size() : (int) members.stream().filter(it -> it.hasCall()).count();
  }

  private List<StepRecord> items() {
    return host.progress().items();
  }

  int size() {
    return members.size();
  }

  boolean haveDiverged() {
    return diverged;
  }

  GroupMember memberAt(int place) {
    return new GroupMember(
        group.stepAt(place).id(), group.isList() ? Integer.valueOf(place) : null);
  }

  StepRecorder recorderAt(int place) {
    return recorder.forStep(group.stepAt(place));
  }

  @Nullable Invocation callAt(int place, Demand.Calls demand) {
    Demand.Group.Member member = members.get(place);
    return member.hasCall() ? demand.items().get(member.call()) : null;
  }

  boolean awaitsWrite(int place) {
    if (logged[place] >= 0 || group.stepAt(place).index() < host.prefix().length()) {
      return false;
    }
    return members.get(place).hasCall() || hasWrite(place);
  }

  private boolean hasWrite(int place) {
    return parts.writes().get(host.prefix().writeId(group.stepAt(place).id(), itemAt(place)))
        != null;
  }

  void add(int place, StepRecord record) {
    boolean failed = record.result() == StepRecord.Result.FAILED;
    boolean failedItem = group.isList() && failed && !record.wasStopped();
    boolean carriedOn = failedItem ? group.stepAt(place).continuesPerItem() : record.carriedOn();
    if (isLone() || (!sideBySide && failed && !carriedOn)) {
      unlogged = record;
      return;
    }
    logged[place] = items().size();
    if (sideBySide) {
      host.progressLog().addMember(record.asItem(memberAt(place).item(), carriedOn));
    } else {
      host.progressLog().addItem(record);
      overflowed = areTooLarge();
    }
  }

  /** Of a member that awaits no write. It may hold stand-ins. */
  StepRecord at(int place) {
    if (logged[place] >= 0) {
      return items().get(logged[place]);
    }
    StepRecorder own = recorderAt(place);
    String error = members.get(place).error();
    if (error == null) {
      return own.skipped();
    }
    StepRecord failed = own.failed(null, error, own.timing());
    return group.isList() ? failed.asItem(place, own.step().continuesPerItem()) : failed;
  }

  /** The other places of its batch whose calls have the same tool and shared key. */
  List<Integer> twinsOf(int place, Demand.Calls demand) {
    List<String> key = keyAt(place, demand);
    int first = place - place % group.width();
    return key.isEmpty()
        ? List.of()
        : IntStream.range(first, Math.min(size(), first + group.width()))
            .filter(other -> other != place && keyAt(other, demand).equals(key))
            .boxed()
            .toList();
  }

  private List<String> keyAt(int place, Demand.Calls demand) {
    Invocation call = callAt(place, demand);
    return call == null || call.sharedKey() == null
        ? List.of()
        : List.of(requireNonNull(group.stepAt(place).tool()), call.sharedKey());
  }

  /** Whether a write of its own is logged, and its end is not. */
  boolean isWriting(int place) {
    return logged[place] < 0 && hasWrite(place);
  }

  /** The first of these that has completed in this run. An inherited one's key may have expired. */
  @Nullable StepRecord completedAmong(List<Integer> places) {
    long startedAt = host.prefix().submission().startedAt();
    boolean isResume = host.prefix().submission().resumedFrom() != null;
    return places.stream()
        .filter(place -> logged[place] >= 0 && at(place).result() == StepRecord.Result.COMPLETED)
        .filter(place -> !isResume || at(place).timing().confirmedAt() >= startedAt)
        .findFirst()
        .map(this::loaded)
        .orElse(null);
  }

  /** Whether it was stopped before it took effect. */
  boolean isUnsent(int place) {
    return logged[place] >= 0 && at(place).wasStopped();
  }

  /** Whether a stop must show the group's steps. */
  boolean hasAnyLeft() {
    return host.prefix().length() > group.steps().getFirst().index()
        || items().stream().anyMatch(item -> item.args() != null || item.resolved() != null);
  }

  /** Whether the members before this place keep the batch that begins there from being sent. */
  boolean barBatchAt(int place) {
    if (!sideBySide) {
      return haveJustEnded()
          || (!items().isEmpty() && awaitsWrite(place) && areTooLarge() && !hasWrite(place));
    }
    List<StepRecord> earlier = IntStream.range(0, place).mapToObj(this::at).toList();
    return !diverged && (isTooMuch(earlier) || earlier.stream().anyMatch(StepRecord::endsWorkflow));
  }

  boolean areTooLarge() {
    return isTooMuch(items());
  }

  /** Their own arguments are within the bound, but one can hold those of a key's holder. */
  private static boolean isTooMuch(List<StepRecord> settled) {
    long args =
        settled.stream().mapToLong(item -> item.args() == null ? 0 : item.args().size()).sum();
    long outputs = settled.stream().mapToLong(StepRecord::bytes).sum() - args;
    return Math.max(args, outputs) > Limits.MAX_FOR_EACH_BYTES;
  }

  /** When all that comes before this place was settled. */
  long settledBy(int place) {
    if (!sideBySide) {
      return items().isEmpty()
          ? host.prefix().confirmedAt()
          : items().getLast().timing().confirmedAt();
    }
    return IntStream.range(0, place)
        .filter(earlier -> logged[earlier] >= 0)
        .mapToLong(earlier -> at(earlier).timing().confirmedAt())
        .reduce(host.prefix().confirmedAt(), Math::max);
  }

  @Nullable StepRecord firstFailure() {
    return IntStream.range(0, size())
        .mapToObj(this::at)
        .filter(StepRecord::endsWorkflow)
        .findFirst()
        .orElse(null);
  }

  /** A member of a {@code together}, as the step that is confirmed now. */
  StepRecord entryOf(int place, Demand.Calls demand) {
    StepRecord record = loaded(place);
    Invocation call = callAt(place, demand);
    if (isUnsent(place) && call != null) {
      record = record.withValues(call.args(), null);
    }
    var spans = new CallSpans(host.prefix().submission().startedAt());
    IntStream.range(0, place).forEach(earlier -> spans.add(at(earlier).timing()));
    StepRecord.Timing timing = record.timing().confirmed(parts.context().now());
    return record.asStep(timing.overlapping(spans.add(timing)));
  }

  private StepRecord loaded(int place) {
    return host.prefix().stored().load(List.of(at(place))).getFirst();
  }

  /** Judges an output for one member, beside those that the others have already. */
  OutputCheck outputCheck(int place) {
    Scope scope = host.prefix().scope();
    Step step = group.stepAt(place);
    if (!sideBySide) {
      List<ItemRows.Row> earlier =
          host.prefix().stored().load(items()).stream().map(StepRecorder::row).toList();
      return parts.outputCheck(
          step, scope, new OutputCheck.Place(place, earlier).sharedWith(laterTwins(place)));
    }
    IntPredicate known = other -> logged[other] >= 0 && !at(other).endsWorkflow();
    int others = areTooLarge() ? 0 : size();
    if (group.isList()) {
      var settled = new HashMap<Integer, ItemRows.Row>();
      var over = new BitSet();
      over.set(place);
      for (int other = 0; other < others; other++) {
        Demand.Group.Member member = members.get(other);
        if (!member.hasCall()) {
          over.set(other);
        } else if (known.test(other)) {
          over.set(other);
          settled.put(member.call(), StepRecorder.row(loaded(other)));
        }
      }
      return parts.outputCheck(
          step, scope, new OutputCheck.Place(place, settled, row -> row < 0 || !over.get(row)));
    }
    for (int other = 0; other < place; other++) {
      if (!members.get(other).hasCall()) {
        Step member = group.stepAt(other);
        scope = scope.with(member.index(), member.view(Json.NULL));
      }
    }
    for (int other : IntStream.range(0, others).filter(known).toArray()) {
      Step member = group.stepAt(other);
      scope =
          scope.with(
              member.index(), member.view(requireNonNullElse(loaded(other).output(), Json.NULL)));
    }
    return parts.outputCheck(step, scope, new OutputCheck.Place(0, List.of()));
  }

  /** In order, this item and each later one with the same key get the very same output. */
  private Set<Integer> laterTwins(int place) {
    if (!group.isList()
        || diverged
        || !(recorder.step().evaluate(host.prefix().scope()) instanceof Demand.Calls all)) {
      return Set.of();
    }
    List<String> key = keyAt(place, all);
    return IntStream.range(place, size())
        .filter(other -> !key.isEmpty() && keyAt(other, all).equals(key))
        .boxed()
        .collect(Collectors.toSet());
  }
}
