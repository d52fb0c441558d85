package dev.forkline.core.growth;

import static dev.forkline.core.Invariants.invariant;

import dev.forkline.core.history.StoredValues;
import dev.forkline.core.state.EndedWorkflow;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeptSignal;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives a child what it lacks of one workflow. One that fills several consignments looks like a
 * running workflow in between.
 */
final class WorkflowExport {
  private static final int STEPS_PER_READ = 32;

  /** What a child has of a workflow that is live there. The items are as this store holds them. */
  private record Sent(String nonce, int steps, List<StepRecord> items) {}

  private final Store store;
  private final Crates crates;
  private final Map<WorkflowKey, Sent> sent = new LinkedHashMap<>();
  private final ProgramExport programs;
  private long count;

  WorkflowExport(Store store, Crates crates, ProgramExport programs) {
    this.programs = programs;
    this.store = store;
    this.crates = crates;
  }

  long count() {
    return count;
  }

  private int childOf(WorkflowKey key) {
    return key.shard(crates.shards);
  }

  /**
   * Returns false if there is more. One that has ended meanwhile waits for its turn among those.
   */
  boolean addLive(WorkflowKey key) {
    Progress progress = crates.isChild(childOf(key)) ? store.progress(key) : null;
    if (progress == null || progress.status().isEnded()) {
      return true;
    }
    Submission submission = store.submission(key);
    Fit fit = submission == null ? Fit.GONE : add(submission, progress);
    if (fit == Fit.GONE) {
      invariant(!progress.equals(store.progress(key)), "a live workflow has its history", key);
    }
    return fit != Fit.PART;
  }

  /** Returns false if there is more. */
  boolean addEnded(EndedWorkflow ended) {
    WorkflowKey key = ended.key();
    if (!crates.isChild(childOf(key))) {
      return true;
    }
    Progress progress = store.progress(key);
    if (progress == null) {
      store.requireExpired(ended);
      return true;
    }
    Submission submission = store.submission(key);
    boolean kept = submission != null && submission.startedAt() == ended.startedAt();
    if (!progress.status().isEnded()) {
      return !kept; // Another workflow has its id by now, or its end is just being stored.
    }
    Progress end = kept ? store.end(key) : null;
    Fit fit = submission != null && end != null ? add(submission, end) : Fit.GONE;
    if (fit == Fit.GONE) {
      store.requireExpired(ended); // Or this replica's loss would become that of every copy.
      drop(key);
      var id = new Fact.IdKept(key, ended.runbook(), ended.startedAt(), bare(progress));
      crates.add(childOf(key), id, 0);
    }
    return fit != Fit.PART;
  }

  private static Progress bare(Progress ended) {
    long at = ((Phase.Ended) ended.phase()).at();
    var phase = new Phase.Ended(ended.status(), null, null, at, List.of(), List.of(), null);
    return new Progress(ended.request(), ended.committed(), phase, List.of(), null);
  }

  private enum Fit {
    WHOLE,
    PART,
    /** The store lacks some of the history, which it may drop at any moment after the end. */
    GONE
  }

  private Fit add(Submission submission, Progress progress) {
    var part = new Instalment(submission);
    try {
      Fit fit = part.fill(progress);
      if (fit != Fit.GONE) {
        part.pack(progress.status().isEnded(), fit == Fit.WHOLE);
      }
      return fit;
    } catch (StoredValues.GoneException e) {
      return Fit.GONE;
    }
  }

  void addPostscripts(WorkflowKey key) {
    List<Postscript> all = crates.isChild(childOf(key)) ? store.postscripts(key) : List.of();
    Submission submission = all.isEmpty() ? null : store.submission(key);
    if (submission != null) {
      crates.add(childOf(key), new Fact.PostscriptsKept(key, submission.nonce(), all), 0);
    }
  }

  /** A workflow could end, and its id expire, before a very slow copy came to its ending. */
  void dropVanished() {
    var live = new HashSet<>(store.live());
    sent.keySet().stream().filter(key -> !live.contains(key)).toList().forEach(this::drop);
  }

  private void drop(WorkflowKey key) {
    if (sent.remove(key) != null) {
      crates.add(childOf(key), new Fact.WorkflowLeft(key), 0);
    }
  }

  /** One workflow's facts in one consignment, which are read whole before any is packed. */
  private final class Instalment {
    private final Submission submission;
    private final WorkflowKey key;
    private final StoredValues values;
    private final boolean starts;
    private final List<Fact> facts = new ArrayList<>();
    private int steps;
    private List<StepRecord> items = List.of();
    private long bytes;

    Instalment(Submission submission) {
      this.submission = submission;
      key = submission.key();
      values = new StoredValues(store, submission);
      Sent before = sent.get(key);
      starts = before == null || !before.nonce().equals(submission.nonce());
      if (before != null && !starts) {
        steps = before.steps();
        items = before.items();
      }
    }

    Fit fill(Progress progress) {
      if (starts) {
        add(new Fact.Started(values.load(submission)), submission.input().size());
      }
      if (!addSteps(progress.committed())) {
        return Fit.GONE;
      }
      boolean whole = steps == progress.committed() && addItems(progress.items()) && hasRoom();
      Progress shown =
          whole
              ? values.load(progress.withItems(List.of()))
              : new Progress(progress.request(), steps, Phase.RUNNING, List.of(), null);
      long result =
          switch (shown.phase()) {
            case Phase.Ended end -> sizeOf(end.output());
            case Phase.Doubting(_, var doubt, _) -> doubt.args().size();
            default -> 0;
          };
      add(
          new Fact.Advanced(key, submission.runbook(), submission.startedAt(), shown),
          result + shown.allSignals().stream().mapToLong(KeptSignal::bytes).sum());
      return whole ? Fit.WHOLE : Fit.PART;
    }

    /** Returns false if the store lacks some. */
    private boolean addSteps(int committed) {
      while (steps < committed && hasRoom()) {
        int wanted = Math.min(STEPS_PER_READ, committed - steps);
        List<StepRecord> read = store.steps(key, steps, steps + wanted);
        if (read.size() < wanted) {
          return false;
        }
        for (int i = 0; i < wanted && hasRoom(); i++) {
          add(new Fact.StepCommitted(key, steps++, load(read.get(i))), sizeOf(read.get(i)));
          items = List.of();
        }
      }
      return true;
    }

    /** Returns whether the child then has them all. */
    private boolean addItems(List<StepRecord> all) {
      int kept = 0;
      while (kept < Math.min(items.size(), all.size()) && items.get(kept).equals(all.get(kept))) {
        kept++;
      }
      var added = new ArrayList<StepRecord>();
      while (kept + added.size() < all.size() && hasRoom()) {
        added.add(load(all.get(kept + added.size())));
        bytes += Crates.FACT_BYTES + sizeOf(added.getLast());
      }
      items = all.subList(0, kept + added.size());
      if (!items.isEmpty()) {
        facts.add(new Fact.ItemsChanged(key, steps, kept, added));
      }
      return items.size() == all.size();
    }

    private StepRecord load(StepRecord stored) {
      return values.load(List.of(stored)).getFirst();
    }

    private boolean hasRoom() {
      return bytes < crates.room();
    }

    private void add(Fact fact, long valueBytes) {
      facts.add(fact);
      bytes += valueBytes;
    }

    void pack(boolean ended, boolean whole) {
      int child = childOf(key);
      if (starts) {
        programs.addFor(submission, child);
      }
      for (int i = 0; i < facts.size(); i++) {
        crates.add(child, facts.get(i), i == 0 ? bytes : 0);
      }
      if (starts) {
        count++;
        addPostscripts(key);
      }
      if (ended && whole) {
        sent.remove(key);
      } else {
        sent.put(key, new Sent(submission.nonce(), steps, items));
      }
    }
  }

  private static long sizeOf(StepRecord step) {
    return sizeOf(step.args()) + sizeOf(step.output());
  }

  private static long sizeOf(@Nullable Json value) {
    return value == null ? 0 : value.size();
  }
}
