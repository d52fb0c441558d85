package dev.forkline.core.state;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Codec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A store on the heap that drops nothing unasked, for runs without a disk. Not thread-safe. */
public final class MemoryStore implements Store {
  private final Map<String, Program> programs = new HashMap<>();
  private final Map<WorkflowKey, Submission> submissions = new HashMap<>();
  private final Map<WorkflowKey, List<StepRecord>> steps = new HashMap<>();
  private final Map<WorkflowKey, Progress> progress = new LinkedHashMap<>();
  private final Map<WriteId, Write> writes = new LinkedHashMap<>();
  private final Map<KeyId, SharedKey> keys = new LinkedHashMap<>();
  private final Map<LockBid, LockTicket> tickets = new LinkedHashMap<>();
  private final Map<WorkflowKey, Firing> firings = new HashMap<>();
  private final Map<ValuePiece, byte[]> pieces = new HashMap<>();
  private final Map<List<String>, Fact.Refills> refills = new LinkedHashMap<>();
  private final Map<WorkflowKey, List<Postscript>> postscripts = new LinkedHashMap<>();
  private List<Allowance> allowances = List.of();
  private boolean olderKeysEnded;
  private boolean olderResumesEnded;
  private final NavigableMap<Long, EndedWorkflow> endings = new TreeMap<>();
  private Remit remit = Remit.Serving.FIRST;

  @Override
  public void apply(Batch batch) {
    for (Fact fact : batch.withItems(progress::get).facts()) {
      switch (fact) {
        case Fact.ProgramLogged(var program) -> programs.put(program.digest(), program);
        case Fact.Started(var submission) -> {
          submissions.put(submission.key(), submission);
          steps.put(submission.key(), new ArrayList<>());
          postscripts.remove(submission.key());
        }
        case Fact.StepCommitted(var key, int index, var step) -> add(key, index, step);
        case Fact.StepEncoded(var key, int index, var step) ->
            add(key, index, Codec.decode(step, StepRecord.class));
        case Fact.ValueLogged(var key, long id, var value) -> {
          long startedAt = requireNonNull(submissions.get(key)).startedAt();
          for (int number = 0; number < ValuePiece.countOf(value); number++) {
            pieces.put(new ValuePiece(key, startedAt, id, number), ValuePiece.cut(value, number));
          }
        }
        case Fact.Advanced(var key, var runbook, long startedAt, var next) ->
            advance(key, runbook, startedAt, next);
        case Fact.IdKept(var key, var runbook, long startedAt, var end) ->
            advance(key, runbook, startedAt, end);
        case Fact.RemitChanged(var next) -> remit = next;
        case Fact.Acted _ -> {} // No leader reads it.
        case Fact.Emptied() -> empty();
        case Fact.WorkflowLeft(var key) ->
            Stream.of(progress, submissions, steps, postscripts).forEach(it -> it.remove(key));
        case Fact.ProgramKept(var program, _) -> programs.put(program.digest(), program);
        case Fact.PostscriptsKept(var key, var nonce, var all) -> {
          if (holds(key, nonce)) {
            postscripts.put(key, all);
          }
        }
        case Fact.ItemsChanged _ -> {}
        case Fact.WriteChanged(var write) -> writes.put(write.order().id(), write);
        case Fact.WriteMoved(var id, var state) ->
            writes.put(id, new Write(requireNonNull(writes.get(id)).order(), state));
        case Fact.WriteForgotten(var id) -> writes.remove(id);
        case Fact.PostscriptsAdded(var key, var nonce, var added) -> {
          if (holds(key, nonce)) {
            postscripts.merge(key, added, Postscript::join);
          }
        }
        case Fact.KeyChanged(var key) -> keys.put(key.id(), key);
        case Fact.KeyFreed(var id) -> keys.remove(id);
        case Fact.LockChanged(var ticket) -> tickets.put(ticket.bid(), ticket);
        case Fact.LockLeft(var bid) -> tickets.remove(bid);
        case Fact.OlderKeysEnded _ -> olderKeysEnded = true;
        case Fact.OlderResumesEnded _ -> olderResumesEnded = true;
        case Fact.OldClaimsEnded _ -> {}
        case Fact.FiringChanged(var firing) -> firings.put(firing.alert(), firing);
        case Fact.Allowed allowed -> allowances = allowed.allowances();
        case Fact.Refills last ->
            refills.compute(
                List.of(last.namespace(), last.tool()),
                (_, _) -> last.fullAt().isEmpty() ? null : last);
      }
    }
  }

  /**
   * Drops the programs that a store on disk drops a day after their last use. Call it only before a
   * leader begins, since a leader counts on those that it has logged.
   */
  public void sweepPrograms() {
    if (remit instanceof Remit.Filling) {
      return; // Nor does one on disk: the rest of a copy relies on the programs that it has had.
    }
    var needed = new HashSet<String>();
    submissions.forEach(
        (key, submission) -> {
          if (needsItsProgram(key)) {
            needed.add(submission.program());
          }
        });
    programs.keySet().retainAll(needed);
  }

  /** Whether a workflow is live, can be resumed, or still has a write. */
  private boolean needsItsProgram(WorkflowKey key) {
    Status status = requireNonNull(progress.get(key)).status();
    return !status.isEnded()
        || status == Status.FAILED
        || writes.keySet().stream().anyMatch(write -> write.workflow().equals(key));
  }

  private boolean holds(WorkflowKey key, String nonce) {
    Submission its = submissions.get(key);
    return its != null && its.nonce().equals(nonce);
  }

  private void advance(WorkflowKey key, String runbook, long startedAt, Progress next) {
    progress.put(key, next);
    if (next.status().isEnded()) {
      long number = endings.size();
      endings.put(number, new EndedWorkflow(number, key, runbook, startedAt));
    }
  }

  private void empty() {
    Stream.of(
            programs,
            submissions,
            steps,
            progress,
            writes,
            keys,
            tickets,
            firings,
            pieces,
            refills,
            postscripts,
            endings)
        .forEach(Map::clear);
    allowances = List.of();
    olderKeysEnded = false;
    olderResumesEnded = false;
    remit = Remit.Serving.FIRST;
  }

  private void add(WorkflowKey key, int index, StepRecord step) {
    List<StepRecord> earlier = requireNonNull(steps.get(key));
    invariant(earlier.size() == index, "steps commit once and in order", key);
    earlier.add(step);
  }

  @Override
  public List<WorkflowKey> live() {
    return progress.entrySet().stream()
        .filter(entry -> !entry.getValue().status().isEnded())
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public @Nullable Progress progress(WorkflowKey key) {
    return progress.get(key);
  }

  @Override
  public @Nullable Submission submission(WorkflowKey key) {
    return submissions.get(key);
  }

  @Override
  public void eachStep(WorkflowKey key, int from, int to, Consumer<StepRecord> reader) {
    List<StepRecord> all = steps.getOrDefault(key, List.of());
    all.subList(Math.min(from, all.size()), Math.min(to, all.size())).forEach(reader);
  }

  @Override
  public List<Postscript> postscripts(WorkflowKey key) {
    return postscripts.getOrDefault(key, List.of());
  }

  @Override
  public byte @Nullable [] piece(ValuePiece piece) {
    return pieces.get(piece);
  }

  @Override
  public @Nullable Program program(String digest) {
    return programs.get(digest);
  }

  @Override
  public List<Write> writes() {
    return writes.values().stream().map(Write::withoutLargeArgs).toList();
  }

  @Override
  public Write.@Nullable Order order(WriteId id) {
    Write write = writes.get(id);
    return write == null ? null : write.order();
  }

  @Override
  public @Nullable SharedKey key(KeyId id) {
    return keys.get(id);
  }

  @Override
  public @Nullable Firing firing(WorkflowKey alert) {
    return firings.get(alert);
  }

  @Override
  public List<WorkflowKey> deferredAlerts() {
    return page(
        firings.values().stream().filter(Firing::holdsDelivery).map(Firing::alert),
        null,
        Integer.MAX_VALUE);
  }

  @Override
  public void eachAppliedKey(Consumer<SharedKey> reader) {
    keys.values().stream().filter(key -> key.receipt() != null).forEach(reader);
  }

  @Override
  public boolean haveOlderKeysEnded() {
    return olderKeysEnded;
  }

  @Override
  public boolean haveOlderResumesEnded() {
    return olderResumesEnded;
  }

  @Override
  public List<Allowance> allowances() {
    return allowances;
  }

  @Override
  public List<LockTicket> lockTickets() {
    return List.copyOf(tickets.values());
  }

  @Override
  public List<SharedKey> openKeys() {
    return keys.values().stream().filter(key -> key.receipt() == null).toList();
  }

  @Override
  public List<Fact.Refills> refills() {
    return List.copyOf(refills.values());
  }

  @Override
  public Remit remit() {
    return remit;
  }

  @Override
  public List<EndedWorkflow> endings(long from, int limit) {
    return endings.tailMap(from).values().stream().limit(limit).toList();
  }

  @Override
  public @Nullable Progress end(WorkflowKey key) {
    Progress last = progress.get(key);
    return last != null && last.status().isEnded() && submissions.containsKey(key) ? last : null;
  }

  @Override
  public void requireExpired(EndedWorkflow ended) {
    Submission its = submissions.get(ended.key());
    invariant(
        its == null || its.startedAt() != ended.startedAt(), "a history is whole", ended.key());
  }

  @Override
  public List<KeyId> appliedKeys(@Nullable KeyId after, int limit) {
    return page(
        keys.values().stream().filter(key -> key.receipt() != null).map(SharedKey::id),
        after,
        limit);
  }

  @Override
  public List<WorkflowKey> alerts(@Nullable WorkflowKey after, int limit) {
    return page(firings.keySet().stream(), after, limit);
  }

  private static <T> List<T> page(Stream<T> names, @Nullable T after, int limit) {
    return names
        .filter(name -> after == null || name.toString().compareTo(after.toString()) > 0)
        .sorted(Comparator.comparing(Object::toString))
        .limit(limit)
        .toList();
  }
}
