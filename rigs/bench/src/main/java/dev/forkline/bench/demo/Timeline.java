package dev.forkline.bench.demo;

import static java.util.stream.Collectors.joining;

import dev.forkline.bench.report.Outcome;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.workload.StepSpec;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;

/** One workflow's calls as bars over time, drawn from the tools' own record. */
record Timeline(Outcome outcome, double timeScale) {
  private static final int WIDTH = 32;
  private static final int MAX_NOTE_CHARS = 44;

  private enum Kind {
    PLAIN('=', ""),
    RIGHT('+', "right guess"),
    WRONG('x', "wrong guess"),
    UNUSED('.', "reply not used"),
    WRITE('#', "write");

    final char mark;
    final String note;

    Kind(char mark, String note) {
      this.mark = mark;
      this.note = note;
    }
  }

  double gain() {
    return serialSeconds() / seconds();
  }

  boolean hasRightAndWrongGuesses() {
    var kinds = outcome.calls().stream().map(this::kind).toList();
    return kinds.contains(Kind.RIGHT) && kinds.contains(Kind.WRONG);
  }

  String draw() {
    var arrival = outcome.arrival();
    var steps = arrival.runbook().entries().stream().map(StepSpec::id).toList();
    var rows =
        outcome.calls().stream()
            .sorted(
                Comparator.<CallRecord>comparingInt(call -> steps.indexOf(call.step()))
                    .thenComparingLong(CallRecord::arrived))
            .map(this::row)
            .collect(joining());
    return String.format(
        Locale.ROOT,
        """
        One workflow as the tools saw it: %s for %s.
        It took %.1f s. One after another, its steps take %.1f s.

        %s
          = on real values   + early, on a right guess   x on a wrong guess, thrown away
          # a write, held until every step before it is committed
        """,
        arrival.runbook().name(),
        arrival.service(),
        seconds(),
        serialSeconds(),
        rows);
  }

  private String row(CallRecord call) {
    var kind = kind(call);
    int from = Math.min(column(call.arrived()), WIDTH - 1);
    int length = Math.max(1, column(call.ended()) - from);
    var bar = " ".repeat(from) + String.valueOf(kind.mark).repeat(length);
    var note = kind == Kind.WRONG ? kind.note + ": " + mistake(call) : kind.note;
    var shown = note.substring(0, Math.min(note.length(), MAX_NOTE_CHARS));
    return ("  %-17s |%-" + WIDTH + "s| %s").formatted(call.step(), bar, shown).stripTrailing()
        + "\n";
  }

  private Kind kind(CallRecord call) {
    var committed = outcome.verdict().committed();
    if (call.applied()) {
      return Kind.WRITE;
    }
    if (committed.contains(call)) {
      return call.speculative() ? Kind.RIGHT : Kind.PLAIN;
    }
    // A failed attempt or a hedge asked the right question.
    boolean wanted =
        committed.stream()
            .anyMatch(c -> c.tool().equals(call.tool()) && c.argsHash() == call.argsHash());
    return wanted ? Kind.UNUSED : Kind.WRONG;
  }

  /** The first argument in which a call differs from the real one of its step. */
  private String mistake(CallRecord call) {
    Map<String, Object> asked = call.args() == null ? Map.of() : call.args();
    return outcome.verdict().expected().calls().stream()
        .filter(step -> step.id().equals(call.step()))
        .flatMap(step -> step.call().args().entrySet().stream())
        .filter(real -> !real.getValue().equals(asked.get(real.getKey())))
        .map(real -> asked.get(real.getKey()) + ", not " + real.getValue())
        .findFirst()
        .orElse("the step was skipped");
  }

  private int column(long micros) {
    double share = (double) (micros - outcome.due()) / (outcome.ended() - outcome.due());
    return Math.clamp(Math.round(share * WIDTH), 0, WIDTH);
  }

  private double seconds() {
    return (outcome.ended() - outcome.due()) / 1e6;
  }

  private double serialSeconds() {
    return outcome.verdict().expected().seconds() * timeScale;
  }
}
