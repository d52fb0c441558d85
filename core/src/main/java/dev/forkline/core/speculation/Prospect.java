package dev.forkline.core.speculation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.core.protocol.Version;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.Scope;
import dev.forkline.runbook.Step;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One set of arguments that a step may be called with, and what is known of the output. */
final class Prospect {
  /** A value, with its odds if the step is called like this. */
  record Chance(FacetValue value, double odds) {}

  /** A facet's values. They are asked for again once more than {@code goodFor} steps are sure. */
  record Chances(Facet facet, List<Chance> list, int goodFor) {}

  final Step step;

  /** Null stands for any arguments that no fork has foreseen. */
  final Demand.@Nullable Calls demand;

  /** A refuted job is dropped before its step is confirmed, and is waste all the same. */
  int callsWhenRefuted;

  private @Nullable JsonNode view;

  /** One for each facet, so seldom more than one. A map would be most of a workflow's memory. */
  private List<Chances> chances = List.of();

  /** Whether those chances are guesses, and not what its real output means. */
  private boolean guessed;

  /** Most prospects never get a call, and are not looked up again. */
  private boolean mayBeCalled = true;

  Prospect(Step step, Demand.@Nullable Calls demand) {
    this.step = step;
    this.demand = demand;
  }

  static Prospect skipped(Step step) {
    var prospect = new Prospect(step, null);
    prospect.view = NullNode.getInstance();
    return prospect;
  }

  /** The real output, once the calls have ended. */
  @Nullable JsonNode view() {
    return view;
  }

  /** A real result replaces the guesses at once, though its own arguments may yet be refuted. */
  void lookForResult(Outlook outlook, Scope scope) {
    if (view != null || demand == null || !mayBeCalled) {
      return;
    }
    Result result = Result.of(outlook, step, demand, scope);
    mayBeCalled = result.asked();
    JsonNode failure = step.continuesOnError() ? NullNode.getInstance() : MissingNode.getInstance();
    view = result.failed() ? failure : result.view();
  }

  @Nullable Chances chances(Facet facet) {
    for (Chances known : chances) {
      if (known.facet().equals(facet)) {
        return known;
      }
    }
    return null;
  }

  void remember(Chances latest) {
    var all = new ArrayList<>(chances);
    all.removeIf(known -> known.facet().equals(latest.facet()));
    all.add(latest);
    chances = List.copyOf(all);
    guessed = view == null;
  }

  /** Hands over the guesses at its output, which it then forgets. */
  List<Chances> takeGuesses() {
    List<Chances> guesses = guessed ? chances : List.of();
    chances = guessed ? List.of() : chances;
    guessed = false;
    return guesses;
  }

  void expectCalls() {
    mayBeCalled = true;
  }

  List<Invocation> items() {
    return demand == null ? List.of() : demand.items();
  }

  List<Version> versions(Outlook outlook) {
    return outlook.versions(step, items()).toList();
  }

  /** Those of its calls that are open or have a result. */
  List<Outlook.Call> calls(Outlook outlook) {
    if (!mayBeCalled) {
      return List.of();
    }
    var calls = new ArrayList<Outlook.Call>(1);
    for (Version version : versions(outlook)) {
      Outlook.Call call = outlook.call(version);
      if (call != null && (call.open() > 0 || call.output() != null)) {
        calls.add(call);
      }
    }
    return calls;
  }
}
