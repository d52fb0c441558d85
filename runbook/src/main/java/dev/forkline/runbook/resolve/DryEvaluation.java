package dev.forkline.runbook.resolve;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.document.Rendering;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Budget;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.KeyBindings;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.layout.Block;
import dev.forkline.runbook.layout.StepList;
import dev.forkline.runbook.model.Action;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Notice;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.Undo;
import dev.forkline.runbook.resolve.Foresight.Wanted;
import dev.forkline.runbook.scope.Border;
import dev.forkline.runbook.scope.Formula;
import dev.forkline.runbook.scope.Rendered;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.scope.ScopeBindings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates what follows a step ahead of time, to find what one output of that step would make
 * fail. Later outputs are unknown, so an expression that needs one is left to {@link Foresight}. It
 * passes over what fails without reading that output.
 */
final class DryEvaluation {
  private static final String NOTICE = "a notice";

  /** One call that may follow. With {@code stops}, the tried step's round is taken for the last. */
  private record LaterCall(String site, int step, int item, boolean stops) {}

  private final Step tried;
  private final IntPredicate isOpenRow;
  private final boolean knowsInput;
  private final OutputCheck.Callee callee;
  private final Runbook runbook;
  private final Json output;
  private final Scope atStart;
  private final SwayedSteps swayed = new SwayedSteps();

  /**
   * Whether the place that is being evaluated is sure to run, and its failure to end the workflow.
   */
  private boolean isReached = true;

  private Scope scope;
  private @Nullable String failure;

  /** The latest block of which the rest is known not to run. */
  private @Nullable Block skipped;

  /** Whether the tried step's {@code repeat} has come to a {@code while} that is not known. */
  private boolean mayStop;

  private boolean stops;

  /** Null until it is needed: the arguments that the output would give if it had no slashes. */
  private @Nullable Map<LaterCall, JsonNode> slashlessArgs;

  /** Set if this evaluation only gathers those, and judges nothing. */
  private @Nullable Map<LaterCall, JsonNode> gathered;

  /**
   * @param isOpenRow tells the places in the step's list whose replies are yet to come
   * @param before without the output on trial
   */
  DryEvaluation(
      Runbook runbook,
      Step tried,
      IntPredicate isOpenRow,
      Scope before,
      Json output,
      boolean knowsInput,
      OutputCheck.Callee callee) {
    this.callee = callee;
    this.tried = tried;
    this.isOpenRow = isOpenRow;
    this.output = output;
    atStart = before.with(tried.index(), tried.view(output));
    scope = atStart;
    this.knowsInput = knowsInput;
    this.runbook = runbook;
  }

  /** The place and the cause, or null if nothing is known to fail. */
  @Nullable String firstFailure() {
    rehearseAll();
    if (mayStop && failure == null) {
      scope = atStart;
      skipped = null;
      stops = true;
      rehearseAll();
    }
    return failure;
  }

  /** A runbook may put slashes of its own beside the output's, so it is evaluated once more. */
  private JsonNode slashlessArgsOf(LaterCall call) {
    if (slashlessArgs == null) {
      Json slashless = OpenArgs.withoutSlashes(output);
      var other =
          new DryEvaluation(
              runbook, tried, isOpenRow, atStart, slashless, knowsInput, (_, _) -> null);
      slashlessArgs = new HashMap<>();
      other.gathered = slashlessArgs;
      var _ = other.firstFailure();
    }
    return slashlessArgs.getOrDefault(call, MissingNode.getInstance());
  }

  private void rehearseAll() {
    int count = runbook.steps().size();
    boolean ended = false;
    for (int index = tried.index() + 1; index < count && !ended && failure == null; index++) {
      runbook.bordersBefore(index).forEach(this::rehearse);
      ended = rehearse(runbook.steps().get(index));
    }
    if (!ended) {
      runbook.bordersBefore(count).forEach(this::rehearse);
      site("the runbook's output", count).fill(runbook.outputTemplate());
    }
    isReached = false;
    runbook.notices().forEach(notice -> site(NOTICE, count).fill(notice.argsTemplate()));
  }

  /** The same, if nothing but {@code on_end} is left to run. */
  @Nullable String failureAtEnd() {
    site(NOTICE, runbook.steps().size())
        .fill(Objects.requireNonNull(runbook.onEnd()).argsTemplate());
    return failure;
  }

  private void rehearse(Border border) {
    if (skipped != null && border.block().isOrLiesIn(skipped)) {
      return;
    }
    switch (border) {
      case Border.Test(Block block, Rendered condition, _) -> {
        Boolean holds = site(block, condition).test(condition.template.expressions().getFirst());
        boolean isOpen = holds == null && block.first <= tried.index();
        mayStop |= isOpen;
        if (Boolean.FALSE.equals(holds) || (isOpen && stops)) {
          skipped = block;
        }
      }
      case Border.Entrance entrance -> site(entrance.block(), entrance.args()).enter(entrance);
      case Border.Exit(Block block, _, Rendered output) ->
          site(block, output).fill(output.template);
      case Border.RoundStart _ -> {}
    }
  }

  /** Returns whether the workflow is sure to end there. */
  private boolean rehearse(Step step) {
    Site site = site("step \"" + step.id() + "\"", step.index());
    boolean wasReached = isReached;
    isReached &= !step.continuesOnError();
    Expression condition = step.condition();
    boolean inSkipped = skipped != null && step.index() < skipped.end();
    Boolean runs =
        inSkipped ? Boolean.FALSE : condition == null ? Boolean.TRUE : site.test(condition);
    if (Boolean.FALSE.equals(runs)) {
      scope =
          scope.with(
              step.index(),
              (inSkipped && requireNonNull(skipped).repeats())
                  ? Scope.PASSED
                  : NullNode.getInstance());
      if (site.anyReadOutput && site.readReply) {
        swayed.skip(step);
      }
      isReached = wasReached;
      return false;
    }
    isReached &= runs != null;
    Site fields = site(site.name, step.index());
    switch (step.action()) {
      case Action.Call call -> fields.fill(step, call);
      case Action.Wait wait -> fields.fill(wait.duration());
      case Action.Approval approval -> fields.fill(approval.message());
      case Action.Listen _ -> {}
      case Action.Finish finish -> fields.fill(finish.output());
      case Action.Fail fail -> fields.fill(fail.reason());
    }
    fields.demand(step);
    Notice notice = Runbook.termsOf(step).notice();
    if (notice != null) {
      boolean reached = isReached;
      isReached = false; // A lost notice ends no workflow.
      site(NOTICE, step.index()).fill(notice.argsTemplate());
      isReached = reached;
    }
    Undo undo = step.undo();
    if (undo != null) {
      site("the undo of " + site.name, step.index()).fill(undo.step(), undo.call());
    }
    if (step.poll() != null) {
      var _ = site.test(step.poll().until());
    }
    if (runs != null && fields.givenItems != null && !step.continuesOnError()) {
      scope = scope.with(step.index(), swayed.list(step, fields.givenItems));
    }
    isReached = wasReached && !step.isEnd();
    return runs != null && step.isEnd() && step.standpoint().setting.guard() == null;
  }

  private Foresight.Gaps gaps() {
    return gathered == null ? OpenArgs.GAPS : OpenArgs.GAPS_OF_ALL_TEXTS;
  }

  private Site site(String name, int position) {
    return new Site(name, new ScopeBindings(scope, runbook.outline(), position));
  }

  private Site site(Block block, Rendered field) {
    return new Site("step \"" + block.id + "\"", new ScopeBindings(scope, field.place));
  }

  /** One place in the runbook. It notes what each evaluation there reads. */
  private final class Site implements Foresight.Partial {
    private final String name;
    private final Map<Expression, Foresight> foresights = new HashMap<>();
    private final Budget foreseeing = new Budget();
    private ScopeBindings values;
    private boolean isInKey;
    private boolean wantsCertainty;
    private @Nullable JsonNode item;
    private boolean hasIndex;
    private boolean itemIsOfOutput;

    /** The whole list of a {@code for_each}, if it rests on the output. */
    private @Nullable JsonNode givenItems;

    // Of the latest evaluation.
    private boolean readOutput;
    private boolean metUnknown;

    // Of them all.
    private boolean anyReadOutput;
    private boolean readReply;
    private boolean allSucceeded = true;

    Site(String name, ScopeBindings values) {
      this.name = name;
      this.values = values;
    }

    @Nullable Boolean test(Expression condition) {
      return attempt(List.of(condition), Wanted.TRUTH, it -> Rendering.truth(condition, it));
    }

    void fill(Step step, Action.Call call) {
      Template forEach = call.forEach();
      Wanted wanted = forEach instanceof Template.Value ? Wanted.LIST : Wanted.ANY;
      JsonNode items =
          forEach == null ? null : attempt(forEach.expressions(), wanted, _ -> list(forEach));
      hasIndex = items != null;
      itemIsOfOutput = hasIndex && readOutput;
      givenItems = itemIsOfOutput ? items : null;
      isReached &= forEach == null || (items != null && !step.continuesPerItem());
      if (forEach != null && items == null) {
        items = triedItems(forEach);
        itemIsOfOutput = items != null;
      }
      int count = items == null ? 1 : Math.min(items.size(), Limits.MAX_FOR_EACH_ITEMS);
      for (int index = 0; index < count && failure == null; index++) {
        item = items == null ? null : items.get(index);
        values = item == null ? values : values.with(item, index);
        JsonNode args = fill(call.args());
        if (!allSucceeded && anyReadOutput && !budget().isSpent()) {
          put(step, new LaterCall(name, step.index(), index, stops), args);
        }
        if (call.sharedKey() != null) {
          isInKey = dialect() != Dialect.ORIGINAL;
          fill(call.sharedKey());
          isInKey = false;
        }
      }
    }

    private void put(Step step, LaterCall call, JsonNode openArgs) {
      if (gathered == null) {
        OpenArgs.objection(openArgs, () -> slashlessArgsOf(call), it -> callee.objection(step, it))
            .ifPresent(this::fail);
      } else if (OpenArgs.hasTextWithGaps(openArgs)) {
        gathered.put(call, openArgs);
      }
    }

    /** Each input that rests on the output must fit. */
    void enter(Border.Entrance entrance) {
      Template args = entrance.args().template;
      JsonNode given = fill(args);
      try {
        if (args instanceof Template.Members(var members)) {
          members.forEach(
              (input, value) -> {
                if (readsOutput(value)
                    && !given.path(input).isPojo()
                    && entrance.inputs().names().contains(input)) {
                  var _ = entrance.inputs().valueOf(input, given);
                }
              });
        } else if (allSucceeded && anyReadOutput) {
          entrance.check(given);
        }
      } catch (ExpressionException e) {
        fail(e.getMessage());
      }
    }

    /** Those of a partly unknown list that rest on the output, with gaps. Null if none does. */
    private @Nullable JsonNode triedItems(Template forEach) {
      List<JsonNode> items =
          switch (forEach) {
            case Template.Value(var list) when readsOutput(forEach) ->
                foresight(list).triedItems(gaps());
            case Template.Items(var written) ->
                written.stream()
                    .filter(this::readsOutput)
                    .map(this::fill)
                    .filter(it -> !it.isMissingNode())
                    .toList();
            default -> List.of();
          };
      return items.isEmpty() || foreseeing.isSpent()
          ? null
          : JsonNodeFactory.instance.arrayNode().addAll(items);
    }

    private boolean readsOutput(Template template) {
      return template.accesses().anyMatch(this::isTried);
    }

    private Foresight foresight(Expression expression) {
      return foresights.computeIfAbsent(expression, it -> new Foresight(it, this, foreseeing));
    }

    private JsonNode sketch(Template.Value value) {
      JsonNode whole = valueOrGap(value);
      if (!whole.isPojo() || !readsOutput(value)) {
        return whole;
      }
      JsonNode sketch = foresight(value.expression()).sketch(gaps());
      anyReadOutput |= !sketch.equals(OpenArgs.GAP);
      return foreseeing.isSpent() ? whole : sketch;
    }

    private JsonNode list(Template forEach) {
      JsonNode items = forEach.render(this);
      if (!items.isArray()) {
        throw Rendering.wrongKind("for_each", "a list", items);
      }
      return items;
    }

    /** Part by part, so that an unknown one hides no other. Those are {@link OpenArgs#GAP}. */
    JsonNode fill(Template template) {
      return switch (template) {
        case Template.Literal(var value) -> value;
        case Template.Members(var members) -> {
          var filled = new LinkedHashMap<String, Template>();
          members.forEach((key, member) -> filled.put(key, filled(member)));
          yield new Template.Members(filled).render(this);
        }
        case Template.Items(var items) ->
            new Template.Items(items.stream().map(this::filled).toList()).render(this);
        case Template.Value value -> sketch(value);
        case Template.Text text -> sketch(text);
      };
    }

    private JsonNode sketch(Template.Text text) {
      var known = new ArrayList<>(List.of(text.pieces().getFirst()));
      var untried = new ArrayList<>(known);
      boolean isMixed = false;
      for (int i = 0; i < text.expressions().size(); i++) {
        JsonNode part =
            valueOrGap(new Template.Text(List.of("-", ""), List.of(text.expressions().get(i))));
        String after = text.pieces().get(i + 1);
        if (part.isTextual()) {
          String letters = part.asText().substring(1);
          known.add(known.removeLast() + letters + after);
          untried.add(untried.removeLast() + (readOutput ? "1" : letters) + after);
          isMixed |= readOutput && !isPartOfOutput(text.expressions().get(i));
        } else {
          known.add(after);
          untried.add(after);
        }
      }
      return known.size() == 1
          ? valueOrGap(text)
          : OpenArgs.textWithGaps(known, isMixed ? null : untried);
    }

    /** Whether it can hold none of the runbook's own text. */
    private boolean isPartOfOutput(Expression expression) {
      return expression.isPlainPath()
          && expression.accesses().stream()
              .allMatch(
                  it -> it.variable() == Variable.STEPS && values.place().formulaOf(it) == null);
    }

    private Template filled(Template part) {
      return new Template.Literal(fill(part));
    }

    private JsonNode valueOrGap(Template part) {
      return Objects.requireNonNullElse(
          attempt(part.expressions(), Wanted.ANY, part::render), OpenArgs.GAP);
    }

    /** Once all its fields have values, they must also fit their places, and its tool. */
    void demand(Step step) {
      if (!allSucceeded || !anyReadOutput) {
        return;
      }
      try {
        var fresh = new ScopeBindings(scope, runbook.outline(), step.index());
        if (step.action().demand(fresh) instanceof Demand.Calls calls) {
          calls.items().stream()
              .map(call -> callee.objection(step, call.args()))
              .filter(Objects::nonNull)
              .findFirst()
              .ifPresent(this::fail);
        }
      } catch (ExpressionException e) {
        fail(e.getMessage());
      }
    }

    /** Null if it has no value. */
    private <T> @Nullable T attempt(
        List<Expression> within, Wanted wanted, Function<Bindings, T> evaluation) {
      readOutput = false;
      metUnknown = false;
      try {
        T value = evaluation.apply(isInKey ? new KeyBindings(this) : this);
        anyReadOutput |= readOutput;
        allSucceeded &= !metUnknown;
        return value;
      } catch (ExpressionException e) {
        allSucceeded = false;
        if (metUnknown) {
          within.forEach(it -> foresee(it, wanted));
        } else if (readOutput && !budget().isSpent()) {
          fail(e.getMessage());
        }
        return null;
      }
    }

    /** A runbook may well guard its read of a step that the output sways by a later reply. */
    private void foresee(Expression expression, Wanted wanted) {
      if (expression.accesses().stream().anyMatch(this::isTried)) {
        failOn(foresight(expression).sureFailure(wanted));
      }
      if (expression.accesses().stream().anyMatch(this::isSwayed)) {
        wantsCertainty = true;
        failOn(foresight(expression).sureFailure(wanted));
        wantsCertainty = false;
      }
    }

    private void failOn(@Nullable ExpressionException sure) {
      if (sure != null) {
        fail(sure.getMessage());
      }
    }

    private boolean isSwayed(AccessPath access) {
      return isReached && writtenOut(access).anyMatch(swayed::isReadBy);
    }

    @Override
    public boolean wantsCertainty() {
      return wantsCertainty;
    }

    private void fail(String cause) {
      if (failure == null && gathered == null) {
        failure = name + ": " + cause;
      }
    }

    @Override
    public JsonNode follow(AccessPath access) {
      note(access);
      return values.follow(access);
    }

    @Override
    public JsonNode followForKey(AccessPath access) {
      note(access);
      return values.followForKey(access);
    }

    private void note(AccessPath access) {
      if (!isKnown(access)) {
        metUnknown = true;
        throw new ExpressionException("it is not known yet");
      }
      readOutput |= isTried(access) || isSwayed(access);
      readReply |= isSwayed(access) || (isTried(access) && !isOfShape(access));
    }

    /** Whether it asks only if the step has run, or how many items it has, as no reply changes. */
    private boolean isOfShape(AccessPath access) {
      return access.variable() == Variable.STEPS
          && access.hops().size() == 1
          && access.purpose() != AccessPath.Purpose.VALUE
          && (tried.isForEach() || access.purpose() != AccessPath.Purpose.SIZE);
    }

    @Override
    public boolean isKnown(AccessPath access) {
      Formula formula = values.place().formulaOf(access);
      if (formula != null) {
        return (knowsInput || formula.given.isEmpty())
            && (formula.reads.stream().allMatch(step -> scope.view(step) != null)
                || hasValue(formula))
            && writtenOut(access).noneMatch(this::reachesAReplyToCome);
      }
      return switch (access.variable()) {
        case INPUT -> knowsInput;
        case WORKFLOW -> knowsInput && !mayReadStatus(access);
        case ITEM -> item != null && !OpenArgs.reachesGap(access, item);
        case INDEX -> hasIndex;
        case STEPS -> !swayed.reachesGap(access) && hasStep(access);
        default -> false;
      };
    }

    /** The paths into steps' outputs that it stands for, by those steps' full ids. */
    private Stream<AccessPath> writtenOut(AccessPath access) {
      Formula formula = values.place().formulaOf(access);
      return formula == null
          ? Stream.of(access)
          : formula.closure(Formula::sources).stream()
              .filter(Formula.StepOutput.class::isInstance)
              .map(output -> pathOf((Formula.StepOutput) output));
    }

    private AccessPath pathOf(Formula.StepOutput output) {
      return new AccessPath(Variable.STEPS, List.of(), AccessPath.Purpose.VALUE)
          .then(runbook.outline().ids().get(output.step))
          .then(output.read.hops(), output.read.purpose());
    }

    private boolean reachesAReplyToCome(AccessPath path) {
      return swayed.reachesGap(path) || isOfOpenRow(path) || !unfinishedRows(path).isEmpty();
    }

    /** It may have one without the outputs that say which rounds run, if the scope says that. */
    private boolean hasValue(Formula formula) {
      try {
        var _ = formula.valueIn(values);
        return true;
      } catch (ExpressionException _) {
        return false;
      }
    }

    private boolean mayReadStatus(AccessPath access) {
      return name.equals(NOTICE) && (access.member() == null || "status".equals(access.member()));
    }

    private boolean hasStep(AccessPath access) {
      return access.member() == null
          ? hasAllSteps() && unfinishedMembers(access).isEmpty()
          : scope.view(runbook.outline().indexOf(access.member())) != null
              && !isOfOpenRow(access)
              && unfinishedList(access).isEmpty();
    }

    @Override
    public List<JsonNode> unfinishedList(AccessPath access) {
      if (values.place().formulaOf(access) == null) {
        return unfinishedRows(access);
      }
      StepList.Named named =
          access.variable() == Variable.STEPS && access.member() != null
              ? values.place().list.find(access.member())
              : null;
      // What a block makes of such a list need not have its rows.
      return named == null || named.block() != null
          ? List.of()
          : writtenOut(access).findFirst().map(this::unfinishedRows).orElse(List.of());
    }

    private List<JsonNode> unfinishedRows(AccessPath access) {
      if (swayed.isReadBy(access)) {
        return wantsCertainty ? swayed.rows(access) : List.of();
      }
      if (!tried.isForEach()
          || access.variable() != Variable.STEPS
          || !tried.id().equals(access.member())
          || access.hops().size() > 1
          || access.purpose() != AccessPath.Purpose.VALUE) {
        return List.of();
      }
      JsonNode filled = values.view(tried.index());
      // With no workflow, nobody knows how many there are, so one more stands for the rest.
      List<JsonNode> rows =
          IntStream.range(0, filled.size() + (knowsInput ? 0 : 1))
              .mapToObj(row -> isOpenRow.test(row) ? MissingNode.getInstance() : filled.path(row))
              .toList();
      return rows.stream().anyMatch(JsonNode::isMissingNode) ? rows : List.of();
    }

    private boolean hasAllSteps() {
      return IntStream.range(0, values.position()).allMatch(it -> scope.view(it) != null);
    }

    @Override
    public List<String> unfinishedMembers(AccessPath access) {
      return access.variable() == Variable.STEPS
              && access.member() == null
              && hasAllSteps()
              && !unfinishedList(access.then(tried.id())).isEmpty()
          ? values.follow(access).propertyStream().map(Map.Entry::getKey).toList()
          : List.of();
    }

    private boolean isOfOpenRow(AccessPath access) {
      return tried.isForEach()
          && tried.id().equals(access.member())
          && picksALaterRow(access.hops().subList(1, access.hops().size()));
    }

    private boolean picksALaterRow(List<AccessPath.Hop> hops) {
      return !hops.isEmpty()
          && hops.getFirst().isIndex()
          && isOpenRow.test(Integer.parseInt(hops.getFirst().key()));
    }

    @Override
    public boolean isTried(AccessPath access) {
      Formula formula = values.place().formulaOf(access);
      if (formula != null) {
        return formula.reads.get(tried.index()) || (wantsCertainty && isSwayed(access));
      }
      return access.variable() == Variable.ITEM
          ? itemIsOfOutput
          : access.variable() == Variable.STEPS
              && (access.member() == null
                  || tried.id().equals(access.member())
                  || (wantsCertainty && isSwayed(access)));
    }

    @Override
    public JsonNode get(Variable variable) {
      return values.get(variable);
    }

    @Override
    public Dialect dialect() {
      return values.dialect();
    }

    @Override
    public Budget budget() {
      return values.budget();
    }
  }
}
