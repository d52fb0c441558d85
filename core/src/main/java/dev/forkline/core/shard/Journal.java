package dev.forkline.core.shard;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The facts that a leader has decided but not yet committed, and the actions that wait for them.
 *
 * <p>An action runs once a batch that was cut after it was added has committed. That proves two
 * things: every earlier fact is durable, and this leader still led after the action was decided.
 */
final class Journal {
  private static final int BATCH_TARGET_BYTES = 4 << 20;
  private static final int FACT_OVERHEAD_BYTES = 200;

  /** One batch in the making. A later fact about the same subject replaces the earlier one. */
  private static final class Draft {
    final Map<Object, Fact> facts = new LinkedHashMap<>();
    final List<Runnable> actions = new ArrayList<>();
    long bytes;
    boolean urgent;
  }

  private final Deque<Draft> full = new ArrayDeque<>();
  private Draft open = new Draft();
  private @Nullable Draft inFlight;

  /** Adds a fact that nothing replaces. {@code payloadBytes} is the size of its JSON values. */
  void record(Fact fact, long payloadBytes) {
    record(new Object(), fact, payloadBytes);
  }

  /** Adds the latest fact about a subject. */
  void record(Object subject, Fact fact, long payloadBytes) {
    open.facts.remove(subject);
    open.facts.put(subject, fact);
    open.bytes += FACT_OVERHEAD_BYTES + payloadBytes;
  }

  /** Runs the action once all that is decided so far is committed, and hurries that. */
  void then(Runnable action) {
    open.urgent = true;
    eventually(action);
  }

  /** Like {@link #then}, for an action that nobody waits for. */
  void eventually(Runnable action) {
    open.actions.add(action);
  }

  /** Marks a point at which the facts so far make sense without those that follow. */
  void boundary() {
    if (open.bytes >= BATCH_TARGET_BYTES) {
      seal();
    }
  }

  Urgency urgency() {
    if (inFlight != null) {
      return Urgency.NONE;
    }
    if (open.urgent || !full.isEmpty()) {
      return Urgency.URGENT;
    }
    return open.facts.isEmpty() && open.actions.isEmpty() ? Urgency.NONE : Urgency.LAZY;
  }

  Batch cut() {
    invariant(inFlight == null, "one batch is in flight at a time", "cut");
    if (full.isEmpty()) {
      seal();
    }
    Draft next = full.remove();
    inFlight = next;
    return new Batch(List.copyOf(next.facts.values()));
  }

  void committed() {
    Draft done = requireNonNull(inFlight, "no batch is in flight");
    inFlight = null;
    done.actions.forEach(Runnable::run);
  }

  private void seal() {
    full.add(open);
    open = new Draft();
  }
}
