package dev.forkline.core.shard.term;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.shard.Urgency;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The facts that a leader has decided but not yet committed, and the actions that wait for them.
 *
 * <p>An action runs once a batch that was cut after it was added has committed. That proves two
 * things: every earlier fact is durable, and this leader still led after the action was decided.
 *
 * <p>No fact of one namespace rests on a fact of another. So each has a queue of its own, and an
 * action that names a namespace waits only for that queue and for the facts of {@link #SHARD}.
 */
public final class PendingFacts {
  /** Stands for the facts that belong to no namespace. They are small, and go with every batch. */
  public static final String SHARD = "";

  /** A draft that is larger than this share of the target takes turns with other large ones. */
  private static final int SMALL_DRAFTS_PER_TARGET = 32;

  private static final int FACT_OVERHEAD_BYTES = 200;
  private static final long NEVER = Long.MAX_VALUE;

  /** Facts that commit together. A later fact about the same subject replaces the earlier one. */
  private static final class Draft {
    final String namespace;
    final long number;

    /** One that has been replaced leaves a null. */
    final List<@Nullable Fact> facts = new ArrayList<>();

    final Map<Object, Integer> placeOfSubject = new HashMap<>();
    long bytes;
    boolean sealed;
    boolean committed;

    /** When a batch was first cut without it. */
    long leftBehindAt = NEVER;

    Draft(String namespace, long number) {
      this.namespace = namespace;
      this.number = number;
    }
  }

  /** It waits for its draft, and for every draft whose number is below {@code allBefore}. */
  private record Action(Draft draft, long allBefore, Runnable work) {}

  /** No queue is empty. The namespace that has waited longest for its turn is first. */
  private final SequencedMap<String, Deque<Draft>> queues = new LinkedHashMap<>();

  private final List<Draft> full = new ArrayList<>();
  private List<Action> actions = new ArrayList<>();
  private @Nullable List<Draft> inFlight;
  private long targetBytes = 4 << 20;
  private long drafts;
  private boolean overflowing;
  private boolean urgent;
  private int waiters;

  public void aimFor(long bytes) {
    targetBytes = bytes;
  }

  /** Adds a fact that nothing replaces. {@code payloadBytes} is the size of its JSON values. */
  public void record(String namespace, Fact fact, long payloadBytes) {
    add(open(namespace), fact, payloadBytes);
  }

  /** Adds the latest fact about a subject. */
  public void record(String namespace, Object subject, Fact fact, long payloadBytes) {
    Draft open = open(namespace);
    Integer replaced = open.placeOfSubject.put(subject, open.facts.size());
    if (replaced != null) {
      open.facts.set(replaced, null);
    }
    add(open, fact, payloadBytes);
  }

  private void add(Draft open, Fact fact, long payloadBytes) {
    open.facts.add(fact);
    open.bytes += FACT_OVERHEAD_BYTES + payloadBytes;
    if (open.bytes >= targetBytes && !open.namespace.equals(SHARD)) {
      full.add(open);
    }
  }

  /** Runs the action once all that is decided so far in a namespace is committed, and hurries. */
  public void then(String namespace, Runnable action) {
    waiters++;
    acknowledge(namespace, action);
  }

  /** Like {@link #then}, for a receipt, which holds up no work. */
  public void acknowledge(String namespace, Runnable action) {
    urgent = true;
    eventually(namespace, action);
  }

  /** Like {@link #then(String, Runnable)}, for an action that nobody waits for. */
  public void eventually(String namespace, Runnable action) {
    actions.add(new Action(open(namespace), 0, action));
  }

  /** Runs the action once all that is decided so far in every namespace is committed. */
  public void afterAll(Runnable action) {
    urgent = true;
    Draft next = open(SHARD);
    actions.add(new Action(next, drafts, action));
  }

  /** Marks a point at which the facts so far make sense without those that follow. */
  public void boundary() {
    full.forEach(draft -> draft.sealed = true);
    overflowing |= !full.isEmpty();
    urgent |= overflowing;
    full.clear();
  }

  /** How many have asked for the next batch. */
  public int waiters() {
    return waiters;
  }

  public Urgency urgency() {
    if (inFlight != null || queues.isEmpty()) {
      return Urgency.NONE;
    }
    return urgent ? Urgency.URGENT : Urgency.LAZY;
  }

  /** Whether a batch is full, or the last one has left some facts behind. */
  public boolean isOverflowing() {
    return overflowing;
  }

  /**
   * Gives each namespace whose facts did not fit a batch, with how long the oldest have waited
   * since. A batch is bounded, and so is its commit's time, which therefore hides this queue.
   */
  public void surveyBacklog(long now, ObjLongConsumer<String> waitedMillis) {
    queues.forEach(
        (namespace, queue) -> {
          if (queue.getFirst().leftBehindAt != NEVER) {
            waitedMillis.accept(namespace, now - queue.getFirst().leftBehindAt);
          }
        });
  }

  /** Takes each namespace's first draft, but of the large ones only as many as fit a target. */
  public Batch cut(long now) {
    invariant(inFlight == null, "one batch is in flight at a time", "cut");
    var taken = new ArrayList<Draft>();
    var facts = new ArrayList<Fact>();
    long smallBytes = 0;
    long largeBytes = 0;
    for (Deque<Draft> queue : List.copyOf(queues.values())) {
      Draft first = queue.getFirst();
      if (first.namespace.equals(SHARD)
          || (first.bytes <= targetBytes / SMALL_DRAFTS_PER_TARGET && smallBytes < targetBytes)) {
        smallBytes += first.bytes;
      } else if (largeBytes == 0 || largeBytes + first.bytes <= targetBytes) {
        largeBytes += first.bytes;
      } else {
        continue;
      }
      taken.add(queue.removeFirst());
      for (Fact fact : first.facts) {
        if (fact != null) {
          facts.add(fact);
        }
      }
      first.facts.clear();
      first.placeOfSubject.clear();
      queues.remove(first.namespace);
      if (!queue.isEmpty()) {
        queues.put(first.namespace, queue);
      }
    }
    for (Deque<Draft> queue : queues.values()) {
      for (Draft left : queue.reversed()) {
        if (left.leftBehindAt != NEVER) {
          break;
        }
        left.leftBehindAt = now;
      }
    }
    inFlight = taken;
    overflowing = !queues.isEmpty();
    urgent = overflowing;
    waiters = 0;
    return new Batch(List.copyOf(facts));
  }

  public void committed() {
    requireNonNull(inFlight, "no batch is in flight").forEach(draft -> draft.committed = true);
    inFlight = null;
    long oldestLeft = drafts;
    for (Deque<Draft> queue : queues.values()) {
      oldestLeft = Math.min(oldestLeft, queue.getFirst().number);
    }
    List<Action> waiting = actions;
    actions = new ArrayList<>();
    var due = new ArrayList<Action>();
    for (Action action : waiting) {
      (action.draft.committed && action.allBefore <= oldestLeft ? due : actions).add(action);
    }
    due.forEach(action -> action.work.run());
  }

  private Draft open(String namespace) {
    Deque<Draft> queue = queues.computeIfAbsent(namespace, _ -> new ArrayDeque<>(2));
    if (queue.isEmpty() || queue.getLast().sealed) {
      queue.add(new Draft(namespace, drafts++));
    }
    return queue.getLast();
  }
}
