package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Runbook;
import dev.forkline.faults.workload.Step;
import dev.forkline.faults.workload.Tool;
import dev.forkline.faults.workload.ToolStep;
import java.util.List;
import java.util.stream.Stream;

/** Promise 1: a read that was made early is as good as one made in its turn. */
record ReadRules(History history, SerialRun run, List<Fault> faults) {
  /** The cluster counts time in whole milliseconds. */
  private static final long ROUNDING_MICROS = 2000;

  void check() {
    for (Turn turn : run.own()) {
      if (turn.step() instanceof ToolStep step && !step.tool().writes()) {
        turn.used().stream()
            .filter(this::wasHedged)
            .forEach(call -> history.verdict().tally("reads committed from a hedged pair"));
        turn.used().forEach(call -> checkCommitted(turn, step.tool(), call));
        history.calls(step.id()).forEach(call -> checkSent(turn, step.tool(), call));
      }
    }
    for (Call call : history.calls()) {
      history.verdict().tally("calls");
      if (call.speculative()) {
        Tool tool = Tool.named(call.tool());
        boolean mayBePrepared =
            history.mode().equals("parallel")
                && history.runbook().equals(Runbook.FORESEE)
                && Runbook.FORESEE.preparable().contains(call.step());
        history.check(
            Rule.GUESS_IS_ALLOWED,
            (history.mode().equals("speculative") || mayBePrepared)
                && !tool.writes()
                && tool != Tool.HEALTH,
            history.mode(),
            call);
      }
      // A starved tool still serves calls that have timed out, and those no longer count.
      int limit = Tool.named(call.tool()).maxConcurrency();
      if (limit > 0
          && faults.stream()
              .noneMatch(
                  fault -> fault.slowsTools() && fault.overlaps(call.arrived(), call.arrived()))) {
        history.check(Rule.CONCURRENCY_LIMIT, call.open() <= limit, call);
      }
    }
  }

  /** Whether a twin was open beside it, with no fault to explain that. */
  private boolean wasHedged(Call call) {
    return history.calls(call.step()).stream()
            .anyMatch(
                twin ->
                    !twin.equals(call)
                        && twin.body().equals(call.body())
                        && Math.abs(twin.arrived() - call.arrived())
                            < Clock.micros(Tool.TIMEOUT) / 2
                        && twin.arrived() < call.replied()
                        && call.arrived() < twin.replied())
        && faults.stream().noneMatch(fault -> fault.overlaps(call.arrived(), call.replied()));
  }

  private void checkCommitted(Turn turn, Tool tool, Call call) {
    history.check(
        Rule.READ_IS_FRESH,
        turn.came() - call.arrived() <= Clock.micros(tool.freshFor()) + ROUNDING_MICROS,
        "its turn came at",
        turn.came(),
        "or later, for",
        call);
    for (Turn earlier : run.ownBefore(turn)) {
      if (earlier.is("completed")
          && (!(earlier.step() instanceof ToolStep step)
              || step.tool().affects(tool)
              || step.has(ToolStep.Trait.POLLS))) {
        long slack = earlier.step() instanceof Step.Wait ? ROUNDING_MICROS : 0;
        history.check(
            Rule.READ_AFTER_BARRIER,
            call.arrived() + slack >= earlier.finished(),
            earlier.step().id(),
            "finished at",
            earlier.finished(),
            "or later, after",
            call);
      }
    }
    if (tool == Tool.LEDGER) {
      var written =
          run.ownBefore(turn).stream()
              .filter(
                  earlier ->
                      earlier.is("completed")
                          && earlier.step() instanceof ToolStep step
                          && step.tool().writes())
              .map(earlier -> earlier.step().id())
              .sorted()
              .toList();
      var seen = call.reply().path("applied").valueStream().map(JsonNode::asText).toList();
      history.check(Rule.READ_SEES_WRITES, seen.equals(written), "wrote", written, "before", call);
    }
  }

  // What later steps use of a read is the same in every reply, so this holds across failovers.
  private void checkSent(Turn turn, Tool tool, Call call) {
    boolean real =
        turn.arguments().stream()
            .map(VersionRule::withoutEdition)
            .anyMatch(VersionRule.withoutEdition(call.args())::equals);
    if (!call.speculative()) {
      history.check(
          Rule.GUESS_IS_MARKED,
          real || followsALostOutcome(turn, call),
          "the serial run sends",
          turn.arguments(),
          "and not",
          call);
    } else if (!real) {
      history
          .verdict()
          .tally(
              call.rejected()
                  ? "calls on a wrong guess that the tool refused"
                  : "calls on a wrong guess");
    }
    if (tool == Tool.HEALTH || history.mode().equals("serial")) {
      for (Turn earlier : run.ownBefore(turn)) {
        long finished = tool == Tool.HEALTH ? earlier.finished() : firstConfirmable(earlier);
        history.check(
            Rule.IN_TURN,
            finished <= call.arrived() + ROUNDING_MICROS,
            earlier.step().id(),
            "had not finished before",
            call);
      }
    }
  }

  /**
   * A leader may be lost before it commits how an optional read ended, and under the next one that
   * read may end the other way. What the first sent meanwhile rested on no guess.
   */
  private boolean followsALostOutcome(Turn turn, Call call) {
    var step = (ToolStep) turn.step();
    Turn source = run.turnOf(step.source()).orElse(null);
    if (source == null
        || !(source.step() instanceof ToolStep optional)
        || optional.tool().writes()
        || !optional.has(ToolStep.Trait.CARRIES_ON)) {
      return false;
    }
    if (history.states().stream()
        .anyMatch(
            it ->
                it.answered() < call.arrived()
                    && it.steps().size() > source.index()
                    && source.is("failed"))) {
      return false;
    }
    long lostBy = call.arrived() + Clock.micros(Tool.TIMEOUT);
    return faults.stream().anyMatch(it -> it.movesLeaders() && it.overlaps(call.arrived(), lostBy))
        && outputsBefore(source, call.arrived())
            .map(output -> step.arguments(history.submission().path("input"), output))
            .anyMatch(arguments -> arguments.contains(call.args()));
  }

  /** Its real replies, and null if it may have timed out at starved tools for all its time. */
  private Stream<JsonNode> outputsBefore(Turn optional, long time) {
    long from = Math.max(history.firstAsked(), optional.came());
    long slow = SlowSpell.among(faults).stream().mapToLong(it -> it.microsWithin(from, time)).sum();
    return Stream.concat(
        history.calls(optional.step().id()).stream()
            .filter(it -> it.succeeded() && it.replied() <= time)
            .filter(it -> optional.arguments().contains(it.args()))
            .map(Call::reply),
        slow >= Clock.micros(StepRules.OPTIONAL_RETRY_FOR)
            ? Stream.of(NullNode.instance)
            : Stream.empty());
  }

  /** A leader that was lost may have confirmed an earlier reply than the one committed. */
  private long firstConfirmable(Turn turn) {
    if (turn.step() instanceof ToolStep step && !step.tool().writes()) {
      return history.calls(step.id()).stream()
          .filter(call -> turn.arguments().contains(call.args()))
          .mapToLong(Call::replied)
          .min()
          .orElse(0);
    }
    return turn.finished();
  }
}
