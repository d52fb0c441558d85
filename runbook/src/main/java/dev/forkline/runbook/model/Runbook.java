package dev.forkline.runbook.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableListMultimap;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Includes;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.document.ParsedDefinition;
import dev.forkline.runbook.document.Rendering;
import dev.forkline.runbook.document.SourceCache;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.layout.Inputs;
import dev.forkline.runbook.layout.WrittenSteps;
import dev.forkline.runbook.scope.BlockReader;
import dev.forkline.runbook.scope.Border;
import dev.forkline.runbook.scope.Outline;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.scope.ScopeBindings;
import dev.forkline.runbook.tool.KnownTools;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of a runbook: an ordered list of steps. */
public final class Runbook extends ParsedDefinition {
  static final List<String> FIELDS =
      List.of(
          "kind",
          "name",
          "description",
          "inputs",
          "labels",
          "deadline",
          "lock",
          "prepare",
          "steps",
          "output",
          "on_end",
          "on_failure",
          "on_doubt");
  private static final SourceCache<Runbook> CACHE = new SourceCache<>(1_024, Runbook::compile);

  private final Inputs inputs;
  private final long deadlineMillis;
  private final @Nullable RunbookLock lock;

  /**
   * Off by default, because the first reads may then be a minute old. Turn it on where an alert is
   * pending before it fires, and replies of that age will do. Prepared 30 s ahead, with 90% firing,
   * the median wait on {@code incident} was 7.5 to 8.8 times shorter than the serial run's. See
   * journal/preparations.md.
   */
  private final boolean prepares;

  private final boolean preparesAll;

  private final boolean barsStarters;
  private final Outline outline;
  private final Labels labels;
  private final List<Step> steps;
  private final @Nullable WriteGroup[] groups;
  private final ImmutableListMultimap<Integer, Border> borders;
  private final Template output;
  private final @Nullable Notice onFailure;
  private final @Nullable Notice onDoubt;
  private final @Nullable Notice onEnd;

  private Runbook(Json source, Field runbook, KnownTools catalog) {
    super("runbook", fieldsOf(runbook), source, runbook);
    var written = new WrittenSteps(runbook);
    inputs = written.top().inputs;
    deadlineMillis = deadlineIn(runbook);

    Field prepare = runbook.get("prepare");
    preparesAll = prepare.node().asText().equals("all");
    prepares =
        preparesAll
            || (prepare.expect(
                    prepare.node().isBoolean(), "true, false or all", "Write it without quotes.")
                && prepare.node().booleanValue());
    outline = new Outline(written, catalog);
    labels = new Labels(runbook.get("labels"), outline);
    var read = new ArrayList<Step>();
    borders =
        new BlockReader(
                written,
                outline,
                (field, index) -> read.add(new StepReader(field, index, outline).read()))
            .borders();
    steps = List.copyOf(read);
    groups = groups(written);
    Undo.checkCount(written.fields());
    lock = RunbookLock.read(runbook, written.fields(), outline, inputs);
    output = outline.reader(steps.size(), new BitSet()).value(runbook.get("output"));
    barsStarters = steps.stream().anyMatch(step -> termsOf(step).notStarter());
    onFailure = Notice.read(runbook.get("on_failure"), outline);
    onDoubt = Notice.read(runbook.get("on_doubt"), outline);
    onEnd = Notice.readOfEnd(runbook.get("on_end"), outline);
    if (steps.stream().filter(Step::isSignal).count() > Limits.MAX_SIGNALS) {
      runbook
          .get("steps")
          .reject("it has over " + Limits.MAX_SIGNALS + " signals.", "Split the runbook.");
    }
  }

  private static List<String> fieldsOf(Field runbook) {
    return Stream.concat(FIELDS.stream(), Stream.of(Includes.FIELD).filter(runbook.node()::has))
        .toList();
  }

  private @Nullable WriteGroup[] groups(WrittenSteps written) {
    @Nullable WriteGroup[] found = new @Nullable WriteGroup[steps.size()];
    for (Step step : steps) {
      int width = StepReader.atOnce(written.fields().get(step.index()));
      found[step.index()] = width == 0 ? null : new WriteGroup(List.of(step), width);
    }
    for (WrittenSteps.Span span : written.groups()) {
      List<Step> members = steps.subList(span.first(), span.end());
      Arrays.fill(found, span.first(), span.end(), new WriteGroup(members, members.size()));
    }
    return found;
  }

  /**
   * The runbook that a source defines. Cached.
   *
   * @throws IllegalArgumentException if it has a mistake
   */
  public static Runbook of(Json source) {
    return CACHE.get(source);
  }

  /** Whether {@link #of} would find it in the cache. */
  public static boolean isCompiled(Json source) {
    return CACHE.has(source);
  }

  private static Runbook compile(Json source) {
    var mistakes = new ArrayList<Mistake>();
    var runbook =
        new Runbook(source, Field.root(source.tree(), "a runbook", mistakes), KnownTools.OPEN);
    Mistake.requireNone(mistakes);
    return runbook;
  }

  /** The {@link #deadlineMillis} of a stored source, with nothing compiled. */
  public static long deadlineMillisOf(Json source) {
    return deadlineIn(Field.root(source.tree(), "a runbook", new ArrayList<>()));
  }

  private static long deadlineIn(Field runbook) {
    return runbook.get("deadline").positiveMillis(0);
  }

  /** Every mistake in a definition. */
  public static List<Mistake> check(JsonNode definition, KnownTools catalog) {
    var mistakes = new ArrayList<Mistake>();
    var _ = new Runbook(Json.NULL, Field.root(definition, "a runbook", mistakes), catalog);
    // Each round has the same ones.
    return mistakes.stream().distinct().toList();
  }

  public List<Step> steps() {
    return steps;
  }

  /** The scope of a workflow in which no step has an output yet. */
  public Scope firstScope(String workflowId, long startedAtMillis, Json input) {
    return firstScope(workflowId, startedAtMillis, input.view());
  }

  /** The same, with the input as a view. */
  public Scope firstScope(String workflowId, long startedAtMillis, JsonNode input) {
    return Scope.start(outline, workflowId, startedAtMillis, input);
  }

  /** Null unless the step's writes go side by side, with each other or with other steps'. */
  public @Nullable WriteGroup groupOf(Step step) {
    return groups[step.index()];
  }

  /** What the turn of this step asks for. A group takes one turn for all its steps. */
  public Demand evaluateTurn(Step step, Scope scope) {
    Demand instead = cross(step.index(), scope);
    if (instead != null) {
      return instead;
    }
    WriteGroup group = groupOf(step);
    return group == null ? step.evaluate(scope) : group.evaluate(scope);
  }

  /** Null if the turn of the step at this position may begin. It never throws. */
  private @Nullable Demand cross(int position, Scope scope) {
    if (borders.isEmpty()) {
      return null;
    }
    for (Border border : bordersBefore(position)) {
      try {
        if (!border.cross(new ScopeBindings(scope, outline, position))) {
          return new Demand.Pass(border.block().end());
        }
      } catch (ExpressionException e) {
        return new Demand.BlockFails(border.block().id, e.getMessage());
      }
    }
    return null;
  }

  public List<Border> bordersBefore(int position) {
    return borders.get(position);
  }

  /** Whether an included runbook's output is still to be evaluated after the last step. */
  public boolean endsInABlock() {
    return borders.containsKey(steps.size());
  }

  /** A {@link Demand.BlockFails} if such an output has no value, and else a {@link Demand.Pass}. */
  public Demand afterLastStep(Scope scope) {
    return Objects.requireNonNullElse(cross(steps.size(), scope), new Demand.Pass(steps.size()));
  }

  /** The tools that its steps and notices call, in order of their names. */
  public Set<String> tools() {
    return outline.toolsUsed();
  }

  public Labels labels() {
    return labels;
  }

  public Outline outline() {
    return outline;
  }

  public Template outputTemplate() {
    return output;
  }

  public Stream<Notice> notices() {
    return Stream.of(onFailure, onDoubt, onEnd).filter(Objects::nonNull);
  }

  public Inputs inputs() {
    return inputs;
  }

  /** The inputs that it declares. If there are none, it takes any input. */
  public Set<String> inputNames() {
    return inputs.names();
  }

  /** Only then has {@code workflow} a {@code url}, so that the whole means what it always did. */
  public boolean readsUrl() {
    return outline.readsUrl();
  }

  /** Whether any of its approvals has {@code not_starter}. */
  public boolean barsStarters() {
    return barsStarters;
  }

  /** A step that is no approval has none. */
  public static ApprovalTerms termsOf(Step step) {
    return step.action() instanceof Action.Approval approval
        ? approval.terms()
        : ApprovalTerms.NONE;
  }

  /** 0 if it has none. */
  public long deadlineMillis() {
    return deadlineMillis;
  }

  /** Whether its first reads may see the world as it was a minute before the submission. */
  public boolean mayBePrepared() {
    return prepares;
  }

  /**
   * Whether a preparation may pass writes. It is off, since the reads after them are then older
   * too. Turn it on for a runbook that pages before its slow reads. In the lab, {@code incident}
   * was then 6.8 times as quick as in {@code parallel} mode, and 2.8 times at p99. See
   * journal/prepare-all.md.
   */
  boolean preparesAll() {
    return preparesAll;
  }

  /**
   * The input with its defaults filled in, except null: an optional one that is not given stays
   * absent.
   *
   * @throws InvalidInputException if it does not fit the declared inputs, or is too large
   */
  public Json checkInput(Json input) {
    return inputs.apply(input, Dialect.REVISED, true);
  }

  /**
   * Checks the input of a new workflow, which will run in this dialect.
   *
   * @throws InvalidInputException if it does not fit the declared inputs, or is too large
   */
  public void admit(Json input, Dialect dialect) {
    var _ = inputs.apply(input, dialect, false);
    if (lock != null) {
      var _ = lock.keyFor(input);
    }
  }

  /**
   * The workflow's output, once every step has one. It is JSON's null if the runbook gives none.
   */
  public Evaluated output(Scope scope) {
    var bindings = new ScopeBindings(scope, outline, steps.size());
    return Rendering.attempt(() -> Rendering.output(output, bindings));
  }

  public @Nullable RunbookLock lock() {
    return lock;
  }

  public @Nullable Notice onFailure() {
    return onFailure;
  }

  public @Nullable Notice onEnd() {
    return onEnd;
  }

  /** -1 if no step has this id. */
  public int indexOf(String id) {
    return outline.indexOf(id);
  }

  /** The included runbooks that a step or its undo is in. A hold on any of them holds it. */
  public List<String> includedAround(String id) {
    int index =
        !outline.hasBlocks()
            ? -1
            : indexOf(id.startsWith(Undo.PREFIX) ? id.substring(Undo.PREFIX.length()) : id);
    return index < 0 ? List.of() : outline.standpointOf(index).list.includedRunbooks();
  }

  /** Null unless a signal step has this id. */
  public @Nullable Step signal(String id) {
    int index = outline.indexOf(id);
    return index >= 0 && steps.get(index).isSignal() ? steps.get(index) : null;
  }

  public @Nullable Notice onDoubt() {
    return onDoubt;
  }
}
