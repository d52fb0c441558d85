package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where one replica's leaders have met exceptions. Its next leaders park a workflow that gets
 * there. Nothing of it is logged, so a restart, as for an upgrade, tries them all again.
 */
public final class Quarantine {
  /** So that a stream of new workflows cannot cost a term each. */
  private static final int WORKFLOWS_PER_STEP = 3;

  private static final int MAX_KEPT = 10_000;

  /** By its id, since a submission that threw was lost, and its repeat gets another nonce. */
  private record OneWorkflow(WorkflowKey key, String program, int step) {}

  private record EveryWorkflow(String namespace, String program, int step) {}

  private record NoticesOf(WorkflowKey key) {}

  private record Incidents(String cause, int times) {}

  private final SequencedMap<Object, Incidents> known = new LinkedHashMap<>();
  private final Predicate<Throwable> isNodesFault;
  private final Consumer<WorkflowBug> report;

  /**
   * @param isNodesFault tells the exceptions that say nothing of a workflow, such as a bad disk's
   * @param report hears of each bug that a leader has survived
   */
  public Quarantine(Predicate<Throwable> isNodesFault, Consumer<WorkflowBug> report) {
    this.isNodesFault = isNodesFault;
    this.report = report;
  }

  /** For a node on which a bug must stop everything, as in a test. */
  public static Quarantine none() {
    return new Quarantine(_ -> true, _ -> {});
  }

  /** Runs work for a workflow or its write, and names that in any exception of its making. */
  public void blaming(WorkflowKey workflow, @Nullable WriteId write, Runnable work) {
    try {
      work.run();
    } catch (RuntimeException | StackOverflowError e) {
      if (e instanceof WorkflowBug || isNodesFault.test(e)) {
        throw e;
      }
      throw new WorkflowBug(workflow, write, e);
    }
  }

  /** Does work that changes nothing if it throws. Then {@code instead} is given the cause. */
  public <T> T surviving(WorkflowKey workflow, Supplier<T> work, Function<String, T> instead) {
    WorkflowBug bug;
    try {
      return work.get();
    } catch (RuntimeException | StackOverflowError e) {
      if (isNodesFault.test(e)) {
        throw e;
      }
      bug = new WorkflowBug(workflow, null, e);
    }
    report.accept(bug);
    return instead.apply(cause(bug));
  }

  public synchronized void note(WorkflowBug bug, Submission workflow, int step) {
    if (count(new OneWorkflow(workflow.key(), workflow.program(), step), bug) == 1) {
      bug.markAvoidable();
      count(new EveryWorkflow(workflow.key().namespace(), workflow.program(), step), bug);
    }
  }

  /** Does work whose half is harmless, once {@code instead} has given up all that it touched. */
  public void abandoning(WorkflowKey workflow, Runnable work, Consumer<String> instead) {
    causeIn(workflow, work).ifPresent(instead);
  }

  private Optional<String> causeIn(WorkflowKey workflow, Runnable work) {
    return surviving(
        workflow,
        () -> {
          work.run();
          return Optional.empty();
        },
        Optional::of);
  }

  /** Repeats work that an exception has cut short, for as long as that leaves less of it to do. */
  public void finishing(WorkflowKey workflow, Runnable work, IntSupplier left) {
    int before;
    do {
      before = left.getAsInt();
      if (causeIn(workflow, work).isEmpty()) {
        return;
      }
    } while (left.getAsInt() < before);
    blaming(workflow, null, work);
  }

  public void note(WorkflowBug bug, WriteId write) {
    noteOne(bug, write);
  }

  /** A parked workflow has thrown, and all that it can have begun is a notice. */
  public void noteNotices(WorkflowBug bug) {
    noteOne(bug, new NoticesOf(bug.workflow));
  }

  public synchronized boolean mutes(WorkflowKey parked) {
    return known.containsKey(new NoticesOf(parked));
  }

  private synchronized void noteOne(WorkflowBug bug, Object suspect) {
    if (count(suspect, bug) == 1) {
      bug.markAvoidable();
    }
  }

  private int count(Object suspect, WorkflowBug bug) {
    Incidents earlier = known.get(suspect);
    known.putLast(suspect, new Incidents(cause(bug), earlier == null ? 1 : earlier.times() + 1));
    if (known.size() > MAX_KEPT) {
      known.pollFirstEntry();
    }
    return known.lastEntry().getValue().times();
  }

  /** Null unless the workflow must be parked before this step. */
  public synchronized @Nullable String against(Submission workflow, int step) {
    if (known.isEmpty()) {
      return null;
    }
    Incidents own = known.get(new OneWorkflow(workflow.key(), workflow.program(), step));
    Incidents all =
        known.get(new EveryWorkflow(workflow.key().namespace(), workflow.program(), step));
    return own != null
        ? own.cause()
        : all != null && all.times() >= WORKFLOWS_PER_STEP ? all.cause() : null;
  }

  /** Null unless the write must be left as the log has it. */
  public synchronized @Nullable String against(WriteId write) {
    Incidents record = known.get(write);
    return record == null ? null : record.cause();
  }

  /** Only its kind: a message can hold values, even guessed ones. */
  private static String cause(WorkflowBug bug) {
    return requireNonNull(bug.getCause()).getClass().getSimpleName();
  }
}
