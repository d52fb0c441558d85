package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Template;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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
          "deadline",
          "prepare",
          "steps",
          "output",
          "on_failure",
          "on_doubt");
  private static final SourceCache<Runbook> CACHE = new SourceCache<>(1_024, Runbook::compile);

  private final Inputs inputs;
  private final long deadlineMillis;

  /**
   * Off by default, because the first reads may then be a minute old. Turn it on where an alert is
   * pending before it fires, and replies of that age will do. Prepared 30 s ahead, with 90% firing,
   * the median wait on {@code incident} was 7.5 to 8.8 times shorter than the serial run's. See
   * journal/preparations.md.
   */
  private final boolean prepares;

  private final boolean preparesAll;

  private final boolean readsWorkflow;
  private final Outline outline;
  private final List<Step> steps;
  private final @Nullable WriteGroup[] groups;
  private final Template output;
  private final @Nullable Notice onFailure;
  private final @Nullable Notice onDoubt;

  private Runbook(Json source, Field runbook, KnownTools catalog) {
    super("runbook", FIELDS, source, runbook);
    inputs = new Inputs(runbook.get("inputs"));
    deadlineMillis = deadlineIn(runbook);

    Field prepare = runbook.get("prepare");
    preparesAll = prepare.node().asText().equals("all");
    prepares =
        preparesAll
            || (prepare.expect(
                    prepare.node().isBoolean(), "true, false or all", "Write it without quotes.")
                && prepare.node().booleanValue());
    var written = new WrittenSteps(runbook.required("steps", "List what the runbook does."));
    outline = new Outline(written, inputs, catalog);
    var read = new ArrayList<Step>();
    for (Field field : written.fields()) {
      read.add(new StepReader(field, read.size(), outline).read());
    }
    steps = List.copyOf(read);
    groups = groups(written);
    output = outline.reader(steps.size(), new BitSet()).value(runbook.get("output"));
    readsWorkflow = outline.readsWorkflow();
    onFailure = Notice.read(runbook.get("on_failure"), outline);
    onDoubt = Notice.read(runbook.get("on_doubt"), outline);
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
    return mistakes;
  }

  public List<Step> steps() {
    return steps;
  }

  /** Null unless the step's writes go side by side, with each other or with other steps'. */
  public @Nullable WriteGroup groupOf(Step step) {
    return groups[step.index()];
  }

  /** What the turn of this step asks for. A group takes one turn for all its steps. */
  public Demand evaluateTurn(Step step, Scope scope) {
    WriteGroup group = groupOf(step);
    return group == null ? step.evaluate(scope) : group.evaluate(scope);
  }

  /** The tools that its steps and notices call, in order of their names. */
  public Set<String> tools() {
    return outline.toolsUsed();
  }

  Outline outline() {
    return outline;
  }

  Template outputTemplate() {
    return output;
  }

  Stream<Notice> notices() {
    return Stream.concat(Stream.ofNullable(onFailure), Stream.ofNullable(onDoubt));
  }

  Inputs inputs() {
    return inputs;
  }

  /** The inputs that it declares. If there are none, it takes any input. */
  public Set<String> inputNames() {
    return inputs.names();
  }

  /** Whether a step or the output reads {@code workflow}. Its notices do not count. */
  public boolean readsWorkflow() {
    return readsWorkflow;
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
   * Whether a preparation may pass writes. It is off, since those reads are then older too. See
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
  }

  /**
   * The workflow's output, once every step has one. It is JSON's null if the runbook gives none.
   */
  public Evaluated output(Scope scope) {
    var bindings = new ScopeBindings(scope, outline, steps.size());
    return Rendering.attempt(() -> Rendering.output(output, bindings));
  }

  public @Nullable Notice onFailure() {
    return onFailure;
  }

  public @Nullable Notice onDoubt() {
    return onDoubt;
  }
}
