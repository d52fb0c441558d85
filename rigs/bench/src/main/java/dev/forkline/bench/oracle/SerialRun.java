package dev.forkline.bench.oracle;

import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.StepSpec;
import dev.forkline.bench.workload.ToolSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a workflow must commit: a turn for each entry of its state, and its output. */
public record SerialRun(List<Turn> turns, @Nullable Object output) {

  /** {@code calls} has one for each item of a loop, and for each round of a poll. */
  public record Turn(StepSpec spec, boolean skipped, List<Step> calls) {
    /** The calls whose replies are in its entry. */
    public List<Step> shown() {
      return spec.until() == null || skipped ? calls : List.of(calls.getLast());
    }

    /**
     * How long it takes by itself. The items of a loop of reads go at once, even in serial mode.
     */
    double seconds() {
      var each = calls.stream().mapToDouble(Step::seconds);
      if (spec.forEach() != null && calls.stream().noneMatch(step -> step.tool().writes())) {
        return each.max().orElse(0);
      }
      return skipped ? 0 : each.sum() + spec.pause() + spec.every() * Math.max(0, calls.size() - 1);
    }
  }

  /**
   * One call.
   *
   * @param answer the part of {@code reply} that the workload decides
   * @param seconds what the tool spends on it, attempts that go wrong included
   * @param beside whether it is a write that may leave together with the call before it
   */
  public record Step(
      String id,
      ToolSpec tool,
      Call call,
      Map<String, Object> answer,
      Map<String, Object> reply,
      double seconds,
      boolean beside) {}

  public List<Step> calls() {
    var calls = new ArrayList<Step>();
    turns.forEach(turn -> calls.addAll(turn.calls()));
    return calls;
  }

  public double toolSeconds() {
    return calls().stream().mapToDouble(Step::seconds).sum();
  }

  /** The wait of an engine that runs one step at a time and takes no time itself. */
  public double seconds() {
    return turns.stream().mapToDouble(Turn::seconds).sum();
  }

  /** The wait with every guess right and no overhead, up to the commit of the first n turns. */
  public double ceilingSeconds(int n) {
    var ceiling = new Ceiling();
    turns.subList(0, n).forEach(ceiling::add);
    return ceiling.committed;
  }

  public double ceilingSeconds() {
    return ceilingSeconds(turns.size());
  }

  /** The position in {@code turns} of the first that writes, or -1. */
  public int firstWrite() {
    for (int i = 0; i < turns.size(); i++) {
      var calls = turns.get(i).calls();
      if (!calls.isEmpty() && calls.getFirst().tool().writes()) {
        return i;
      }
    }
    return -1;
  }

  private static final class Ceiling {
    private record Write(ToolSpec tool, double end) {}

    private final List<Write> writes = new ArrayList<>();
    private double committed;
    private double barrier;
    private double groupLeft;

    void add(Turn turn) {
      if (turn.spec().holdsAllBack() && !turn.skipped()) {
        committed += turn.seconds();
        barrier = committed;
        return;
      }
      for (var step : turn.calls()) {
        groupLeft = step.beside() ? groupLeft : committed;
        double end = (step.tool().writes() ? groupLeft : earliest(step.call())) + step.seconds();
        if (step.tool().writes()) {
          writes.add(new Write(step.tool(), end));
        }
        committed = Math.max(committed, end);
      }
    }

    private double earliest(Call read) {
      double start = barrier;
      for (var write : writes) {
        start = write.tool().holdsBack(read.tool()) ? Math.max(start, write.end()) : start;
      }
      return start;
    }
  }
}
