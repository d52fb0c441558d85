package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.GroupMember;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.ItemRows;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.OutputCheck;
import dev.forkline.runbook.Scope;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.WriteGroup;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What has become of each member of a group, by its place. What is logged of a member outranks what
 * it is evaluated as, since another release may have evaluated it otherwise.
 */
final class GroupRecords {
  private final TurnParts parts;
  private final TurnHost host;
  private final StepRecorder entry;
  private final WriteGroup group;
  private final List<Demand.Group.Member> members;
  private final boolean diverged;

  /** By place, where its record is among the progress's items, or -1. */
  private final int[] logged;

  /** With {@code diverged}, the members are only those that the log has. */
  GroupRecords(
      TurnParts parts,
      StepRecorder entry,
      WriteGroup group,
      List<Demand.Group.Member> members,
      boolean diverged) {
    this.parts = parts;
    this.entry = entry;
    this.group = group;
    this.members = members;
    this.diverged = diverged;
    host = parts.host();
    logged = new int[members.size()];
    Arrays.fill(logged, -1);
    List<String> ids = group.steps().stream().map(Step::id).toList();
    for (int at = 0; at < items().size(); at++) {
      StepRecord item = items().get(at);
      logged[group.isList() ? requireNonNull(item.item()) : ids.indexOf(item.id())] = at;
    }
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
    return entry.forStep(group.stepAt(place));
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
    GroupMember member = memberAt(place);
    return parts.writes().get(host.prefix().writeId(member.step(), member.item())) != null;
  }

  void add(int place, StepRecord record) {
    boolean failedItem =
        group.isList() && record.result() == StepRecord.Result.FAILED && record.args() != null;
    boolean carriedOn = failedItem ? group.stepAt(place).continuesPerItem() : record.carriedOn();
    logged[place] = items().size();
    host.progressLog().addMember(record.asItem(memberAt(place).item(), carriedOn));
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
    return logged[place] >= 0 && at(place).args() == null;
  }

  /** Whether a stop must show the group's steps. */
  boolean hasAnyLeft() {
    return host.prefix().length() > group.steps().getFirst().index()
        || items().stream().anyMatch(item -> item.args() != null || item.resolved() != null);
  }

  /** Whether the members before this place keep the batch that begins there from being sent. */
  boolean barBatchAt(int place) {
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
    return record.asStep(
        parts.context().hasFormat(Formats.FIFTH) ? timing.overlapping(spans.add(timing)) : timing);
  }

  private StepRecord loaded(int place) {
    return host.prefix().stored().load(List.of(at(place))).getFirst();
  }

  /** Judges an output for one member, beside those that the others have already. */
  OutputCheck outputCheck(int place) {
    Scope scope = host.prefix().scope();
    Step step = group.stepAt(place);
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
}
