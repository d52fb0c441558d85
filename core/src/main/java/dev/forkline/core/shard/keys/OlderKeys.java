package dev.forkline.core.shard.keys;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.progress.SubmissionCheck;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.PendingFacts;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Migrations;
import dev.forkline.core.state.SharedKey;
import dev.forkline.runbook.key.KeyBasis;
import dev.forkline.runbook.model.Runbook;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which tools still have keys that release 0.1 spelt. Such a key may be in any shard, so
 * it asks them all. Once none is left and no workflow can make one, every shard logs that, and
 * nobody asks again.
 */
public final class OlderKeys {
  /**
   * The first spares the resumes while keys are left. The second ends them, and shows that no key
   * is made after it. The third sees a key that slipped between the answers of the second.
   */
  private static final int EMPTY_SURVEYS_TO_END = 3;

  private final Context context;
  private final ShardMail mail;
  private final Supplier<Stream<SharedKey>> openKeys;
  private final BooleanSupplier hasOlderWorkflows;

  /** Of this shard's applied keys, by namespace and tool. It is whole once the store is scanned. */
  private final Map<List<String>, KeyMessage.ToolKeys> applied = new LinkedHashMap<>();

  private final List<KeyMessage.Survey> unanswered = new ArrayList<>();
  private boolean scanned;

  private @Nullable Round round;
  private List<Consumer<Findings>> waiting = new ArrayList<>();

  private int emptySurveysInARow;

  /** What all shards have said. */
  record Findings(List<KeyMessage.ToolKeys> tools) {
    /** Null if the key's tool has no older key. */
    SharedKey.@Nullable Ends endsFor(KeyId key) {
      return tools.stream()
          .filter(it -> it.namespace().equals(key.namespace()) && it.tool().equals(key.tool()))
          .map(KeyMessage.ToolKeys::ends)
          .reduce(SharedKey.Ends::and)
          .orElse(null);
    }
  }

  private final class Round {
    final KeyMessage.Survey survey =
        new KeyMessage.Survey(context.seat.shard(), context.nextName(), emptySurveysInARow > 0);
    final Set<Integer> awaited = new TreeSet<>(allShards());
    final List<KeyMessage.ToolKeys> found = new ArrayList<>();
    final List<Consumer<Findings>> askers = waiting;
    boolean mayGrow;
  }

  OlderKeys(
      Context context,
      ShardMail mail,
      Supplier<Stream<SharedKey>> openKeys,
      BooleanSupplier hasOlderWorkflows) {
    this.context = context;
    this.mail = mail;
    this.openKeys = openKeys;
    this.hasOlderWorkflows = hasOlderWorkflows;
  }

  static boolean haveEnded(Context context) {
    return !context.node.catalog().mayHaveOlderKeys() || context.store.haveOlderKeysEnded();
  }

  /** Whether this resume could make an older key, although nobody asks about those any more. */
  public static boolean isTooLateFor(Context context, Request.Inherit resume) {
    if (!Migrations.hasFirstRules(resume.from())
        || !(haveEnded(context) || context.store.haveOlderResumesEnded())) {
      return false;
    }
    Runbook runbook = Runbook.of(resume.program().runbook());
    var tools = SubmissionCheck.toolsOf(resume.program());
    return runbook.steps().stream()
        .skip(resume.steps().size())
        .filter(step -> step.idempotencyWindowMillis() > 0)
        .anyMatch(step -> KeyBasis.of(runbook, step, tools) == KeyBasis.DERIVED);
  }

  /** Gives the findings of a survey that begins no sooner than now. */
  void survey(Consumer<Findings> then) {
    waiting.add(then);
    if (round == null) {
      begin();
    }
  }

  private void begin() {
    var next = new Round();
    round = next;
    waiting = new ArrayList<>();
    next.awaited.forEach(shard -> mail.send(shard, next.survey));
  }

  void onNewLeader(int shard) {
    if (round != null && round.awaited.contains(shard)) {
      mail.send(shard, round.survey);
    }
  }

  public void on(KeyMessage.Surveyed answer) {
    Round open = round;
    if (open == null
        || !open.survey.name().equals(answer.name())
        || !open.awaited.remove(answer.from())) {
      return;
    }
    open.found.addAll(answer.tools());
    open.mayGrow |= answer.mayGrow();
    if (open.awaited.isEmpty()) {
      conclude(open);
    }
  }

  private void conclude(Round over) {
    round = null;
    boolean none = over.found.isEmpty() && !over.mayGrow;
    emptySurveysInARow = none ? emptySurveysInARow + 1 : 0;
    boolean ended = emptySurveysInARow >= EMPTY_SURVEYS_TO_END;
    if (ended) {
      allShards().forEach(shard -> mail.send(shard, new KeyMessage.NoOlderKeys()));
    }
    if (!waiting.isEmpty() || (none && !ended)) {
      begin();
    }
    var findings = new Findings(List.copyOf(over.found));
    over.askers.forEach(asker -> asker.accept(findings));
  }

  public void onEnded() {
    if (!haveEnded(context)) {
      var ended = new Fact.OlderKeysEnded();
      context.pendingFacts.record(PendingFacts.SHARD, ended, ended, 0);
    }
  }

  public void on(KeyMessage.Survey survey) {
    if (!survey.closing() || context.store.haveOlderResumesEnded()) {
      answerOnceScanned(survey);
    } else {
      var ended = new Fact.OlderResumesEnded();
      context.pendingFacts.record(PendingFacts.SHARD, ended, ended, 0);
      context.pendingFacts.then(PendingFacts.SHARD, () -> answerOnceScanned(survey));
    }
  }

  private void answerOnceScanned(KeyMessage.Survey survey) {
    if (scanned) {
      answer(survey);
      return;
    }
    unanswered.add(survey);
    if (unanswered.size() == 1) {
      scan();
    }
  }

  private void scan() {
    var found = new LinkedHashMap<List<String>, KeyMessage.ToolKeys>();
    long since = endedBy();
    AppliedKeys.scan(
        context,
        key -> add(key, since, found),
        () -> {
          found.forEach((tool, keys) -> applied.merge(tool, keys, KeyMessage.ToolKeys::and));
          scanned = true;
          unanswered.forEach(this::answer);
          unanswered.clear();
        });
  }

  /** A key of this shard has got its receipt. */
  void onApplied(SharedKey key) {
    add(key, endedBy(), applied);
  }

  private static void add(SharedKey key, long since, Map<List<String>, KeyMessage.ToolKeys> to) {
    if (key.isOlder() && key.expiresAt() > since) {
      KeyId id = key.id();
      to.merge(
          List.of(id.namespace(), id.tool()),
          new KeyMessage.ToolKeys(id.namespace(), id.tool(), key.ends()),
          KeyMessage.ToolKeys::and);
    }
  }

  /** Another shard's clock has timed each window. */
  private long endedBy() {
    return context.now() - context.seat.skewMillis();
  }

  private void answer(KeyMessage.Survey survey) {
    applied.values().removeIf(it -> it.ends().latest() <= endedBy());
    var all = new LinkedHashMap<>(applied);
    openKeys.get().forEach(key -> add(key, endedBy(), all));
    var answer =
        new KeyMessage.Surveyed(
            context.seat.shard(),
            survey.name(),
            List.copyOf(all.values()),
            hasOlderWorkflows.getAsBoolean());
    // It may rest on a key that has only just been freed, and a deposed leader knows too little.
    context.pendingFacts.afterAll(() -> mail.send(survey.from(), answer));
  }

  private List<Integer> allShards() {
    return IntStream.range(0, context.seat.shards()).boxed().toList();
  }
}
