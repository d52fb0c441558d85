package dev.forkline.runbook.scope;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.IndirectQuestions;
import dev.forkline.runbook.expression.Questions;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what a step asks of earlier ones through blocks, as it would if it were written out. */
final class BlockUses {
  /**
   * What the expressions of one formula ask.
   *
   * @param tested what its tests read
   * @param passed what it reads outside them
   */
  record Split(List<Use.Asked> tests, List<Formula> tested, List<Formula> passed) {}

  /** Of one that is only tested, just the guards are still to be asked about. */
  private record Visit(Formula formula, boolean isTested) {}

  private BlockUses() {}

  /**
   * For the guard of a step that reads and tests these others. If one of them shows that its round
   * runs, the round's own test is not asked, since a planner would count its odds twice.
   */
  static List<Use.Asked> ofGuard(
      Formula guard, Outline outline, int position, List<Integer> read, List<Integer> tested) {
    RoundGuard round = RoundGuard.in(guard);
    List<Use.Asked> found = of(guard, outline, position, round);
    if (round == null
        || Stream.concat(tested.stream(), found.stream().map(Use.Asked::step))
            .anyMatch(step -> outline.alwaysRunsUnder(round, step))) {
      return found;
    }
    List<Use.Asked> ofRound =
        read.stream()
            .filter(step -> outline.alwaysRunsUnder(round, step))
            .findFirst()
            .map(step -> List.of(partOf(new Formula.StepOutput(step, Selection.KIND), outline)))
            .orElseGet(() -> of(round, outline, position, null));
    return Stream.concat(found.stream(), ofRound.stream()).toList();
  }

  /** Steps out of a guess's reach are left out, and so is all behind {@code known}. */
  static List<Use.Asked> of(
      Formula formula, Outline outline, int position, @Nullable Formula known) {
    int first = Math.max(0, position - Use.REACH);
    var found = new ArrayList<Use.Asked>();
    var seen = new HashSet<Visit>();
    var due = new ArrayDeque<Visit>();
    BiConsumer<List<Formula>, Boolean> reach =
        (formulas, isTested) -> {
          for (Formula each : formulas) {
            if (each.reads.length() > first
                && !each.equals(known)
                && seen.add(new Visit(each, isTested))) {
              due.add(new Visit(each, isTested));
            }
          }
        };
    reach.accept(List.of(formula), false);
    while (!due.isEmpty()) {
      Visit visit = due.remove();
      reach.accept(visit.formula().guards, false);
      switch (visit.formula()) {
        case Formula.StepOutput output when !visit.isTested() -> found.add(partOf(output, outline));
        case Rendered rendered when !visit.isTested() -> {
          Split split = rendered.split.get();
          split.tests().stream().filter(test -> test.step() >= first).forEach(found::add);
          reach.accept(split.tested(), true);
          reach.accept(split.passed(), false);
        }
        default -> reach.accept(visit.formula().parts, visit.isTested());
      }
    }
    return found;
  }

  private static Use.Asked partOf(Formula.StepOutput output, Outline outline) {
    Use.Asked value =
        Use.Asked.of(
            Questions.partOf(outline.ids().get(output.step), output.read.hops()),
            output.step,
            outline);
    return switch (output.read.purpose()) {
      case VALUE, SIZE -> value;
      case NULLNESS, PRESENCE ->
          new Use.Asked(
              output.step,
              "type(" + value.text() + ")",
              output.read.usage(),
              value.answer().andThen(part -> TextNode.valueOf(Expression.kindOf(part))));
    };
  }

  static Split split(Rendered formula) {
    Standpoint place = formula.place;
    var split = new Split(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Expression expression : formula.template.expressions()) {
      var questions = IndirectQuestions.in(expression, new Origins(place));
      split.passed().addAll(formulasOf(questions.paths(), place));
      for (IndirectQuestions.Test test : questions.tests()) {
        List<Formula> read = formulasOf(test.expression().accesses(), place);
        Usage usage =
            read.stream()
                .flatMap(it -> it.madeOf(Formula.StepOutput.class))
                .map(it -> it.read.usage())
                .reduce(Usage.kind(), Usage::and);
        split.tested().addAll(read);
        split
            .tests()
            .add(
                new Use.Asked(
                    test.step(),
                    test.name(),
                    usage,
                    (scope, view) ->
                        test.expression()
                            .evaluate(
                                ScopeBindings.ofQuestion(scope.with(test.step(), view), place))));
      }
    }
    return split;
  }

  private static List<Formula> formulasOf(List<AccessPath> paths, Standpoint place) {
    return paths.stream().map(place::formulaOf).filter(Objects::nonNull).toList();
  }

  private record Origins(Standpoint place) implements IndirectQuestions.Sources {
    @Override
    public int stepOf(AccessPath access) {
      Formula formula = place.formulaOf(access);
      if (formula == null
          ? access.variable() == Variable.WORKFLOW
          : formula.given.contains(Variable.WORKFLOW)) {
        return SEVERAL;
      }
      if (formula == null || formula.reads.isEmpty()) {
        return NO_STEP;
      }
      return formula.carries.cardinality() == 1 ? formula.carries.nextSetBit(0) : SEVERAL;
    }

    @Override
    public String nameOf(AccessPath access) {
      Formula formula = place.formulaOf(access);
      List<Formula.StepOutput> outputs =
          formula != null
                  && formula.madeOf(Rendered.class).allMatch(it -> it.template.path() != null)
              ? formula.madeOf(Formula.StepOutput.class).toList()
              : List.of();
      return outputs.size() == 1
          ? Questions.partOf(
                  place.outline.ids().get(outputs.getFirst().step), outputs.getFirst().read.hops())
              .source()
          : place.list.fullId(access.toString());
    }
  }
}
