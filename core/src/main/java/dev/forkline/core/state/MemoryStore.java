package dev.forkline.core.state;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A store on the heap that drops nothing, for runs without a disk. Not thread-safe. */
public final class MemoryStore implements Store {
  private final Map<String, Program> programs = new HashMap<>();
  private final Map<WorkflowKey, Submission> submissions = new HashMap<>();
  private final Map<WorkflowKey, List<StepRecord>> steps = new HashMap<>();
  private final Map<WorkflowKey, Progress> progress = new LinkedHashMap<>();
  private final Map<WriteId, Write> writes = new LinkedHashMap<>();
  private final Map<KeyId, SharedKey> keys = new LinkedHashMap<>();
  private final Map<WorkflowKey, Firing> firings = new HashMap<>();
  private List<Allowance> allowances = List.of();

  @Override
  public void apply(Batch batch) {
    for (Fact fact : batch.withItems(progress::get).facts()) {
      switch (fact) {
        case Fact.ProgramLogged(var program) -> programs.put(program.digest(), program);
        case Fact.Started(var submission) -> {
          submissions.put(submission.key(), submission);
          steps.put(submission.key(), new ArrayList<>());
        }
        case Fact.StepCommitted(var key, int index, var step) -> {
          List<StepRecord> earlier = requireNonNull(steps.get(key));
          invariant(earlier.size() == index, "steps commit once and in order", key);
          earlier.add(step);
        }
        case Fact.Advanced advanced -> progress.put(advanced.key(), advanced.progress());
        case Fact.ItemsChanged _ -> {}
        case Fact.WriteChanged(var write) -> writes.put(write.order().id(), write);
        case Fact.WriteForgotten(var id) -> writes.remove(id);
        case Fact.KeyChanged(var key) -> keys.put(key.id(), key);
        case Fact.KeyFreed(var id) -> keys.remove(id);
        case Fact.FiringChanged(var firing) -> firings.put(firing.alert(), firing);
        case Fact.Allowed allowed -> allowances = allowed.allowances();
      }
    }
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
  public List<StepRecord> steps(WorkflowKey key, int from, int to) {
    return List.copyOf(steps.getOrDefault(key, List.of()).subList(from, to));
  }

  @Override
  public @Nullable Program program(String digest) {
    return programs.get(digest);
  }

  @Override
  public List<Write> writes() {
    return List.copyOf(writes.values());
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
  public List<Allowance> allowances() {
    return allowances;
  }

  @Override
  public List<SharedKey> openKeys() {
    return keys.values().stream().filter(key -> key.receipt() == null).toList();
  }
}
