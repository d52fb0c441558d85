package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.predictor.Answer;
import dev.forkline.core.predictor.Clue;
import dev.forkline.core.predictor.Question;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Teaches the predictor one workflow's real results. */
final class Teacher {
  private final Outlook outlook;
  private final RealPath real;
  private final Guesser guesser;
  private final Learning learning;
  private final TrackRecord record;
  private final boolean[] taught;

  Teacher(Outlook outlook, RealPath real, Guesser guesser, Learning learning, TrackRecord record) {
    this.outlook = outlook;
    this.real = real;
    this.guesser = guesser;
    this.learning = learning;
    this.record = record;
    taught = new boolean[guesser.wiring.stepCount()];
  }

  /** A sure result is taught as it lands, so that a change at a tool is noticed without delay. */
  void teachEarlyResults() {
    for (int index = outlook.turn() + 1; index < real.end(); index++) {
      JsonNode view = taught[index] ? null : real.scope().view(index);
      Step step = guesser.wiring.of(index).step;
      if (view != null && !view.isNull() && real.demand(step) instanceof Demand.Calls calls) {
        teach(index, calls.args());
      }
    }
  }

  /** Teaches a step's sure output, once. {@code args} is null if the step's are not followed. */
  void teach(int step, @Nullable Json args) {
    Facet[] offers = guesser.wiring.of(step).offers;
    boolean isNew = !taught[step];
    taught[step] = true;
    if (!isNew || offers.length == 0) {
      return;
    }
    guesser.onSureStep();
    Prospect called = guesser.evaluations.calledWith(step, args);
    if (called != null) {
      guesser.scoreOnReal(called);
    }
    List<Clue> arguments = called == null ? null : guesser.arguments(called);
    if (arguments == null && args != null) {
      boolean shown = !guesser.rules().hideArguments(step) && GuessableFacets.showsFields(args);
      arguments = guesser.wiring.cluesOf(args, shown ? args.tree() : null);
    }
    JsonNode view = requireNonNull(real.scope().view(step));
    for (Facet facet : offers) {
      if (guesser.rules().allowGuess(facet)) {
        JsonNode meaning = guesser.values.meaning(guesser.values.real(facet, real.scope()));
        if (WorkRation.hasRunOutHere()) {
          return;
        }
        var answer = new Answer(meaning, facet.cut(view));
        pass(facet, guesser.question(facet, arguments), answer, false);
      }
    }
  }

  private void pass(Facet facet, Question question, Answer answer, boolean refuted) {
    long call = guesser.rules().call(facet, question.arguments());
    var lesson = new Lesson.Answered(question, answer, refuted, call);
    learning.latest.note(lesson, guesser.now());
    learning.teach(record, lesson);
  }

  /** Passes on whether the replies that a step was confirmed on showed a cache. */
  void teachCaching(Step step, List<Outlook.Call> used) {
    for (Outlook.Call call : used) {
      Boolean shown = call.cacheable();
      if (shown != null) {
        String tool = call.version().tool();
        learning.teach(
            record, new Lesson.Cached(record.namespace, record.runbook, step.id(), tool, shown));
      }
    }
  }

  /** Passes on what the tool really said to a confirmed step's refuted forks. */
  void teachRefuted(int step, List<Outlook.Call> used) {
    Facet[] offers = guesser.wiring.of(step).offers;
    Prospect fork = offers.length == 0 ? null : guesser.evaluations.latest(step);
    for (; fork != null; fork = fork.earlier) {
      List<Outlook.Call> calls = fork.calls(outlook);
      if (!calls.isEmpty() && !used.containsAll(calls)) {
        fork.lookForResult(outlook, real.scope());
        JsonNode view = fork.view();
        if (view != null && view.isContainerNode()) {
          teachRefuted(fork, view, offers);
        }
      }
    }
  }

  private void teachRefuted(Prospect fork, JsonNode view, Facet[] offers) {
    GuessingRules rules = guesser.rules();
    for (Facet facet : offers) {
      if (rules.allowGuess(facet)) {
        var answer = new Answer(facet.meaning(real.scope(), view), facet.cut(view));
        var question = new Question(rules.topic(facet), guesser.arguments(fork), guesser.inputs);
        pass(facet, question, answer, true);
      }
    }
  }
}
