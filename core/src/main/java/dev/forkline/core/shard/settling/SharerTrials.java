package dev.forkline.core.shard.settling;

import dev.forkline.core.protocol.FindMessage;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.shard.keys.KeyLocks;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.shard.turns.WriteInTurn;
import dev.forkline.core.shard.workflow.Runs;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.resolve.OutputCheck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tries an output that a check has found with the values of all who wait for its write's key. */
final class SharerTrials {
  /** A change of leader can lose a question. The search then asks anew with its next find. */
  private static final long PATIENCE_MILLIS = 5_000;

  private record Trial(
      KeyId key,
      Json output,
      Set<Integer> awaited,
      Alarms.Alarm alarm,
      Consumer<@Nullable String> verdict) {}

  private record Sharer(WorkflowKey workflow, OutputCheck check) {}

  private final Context context;
  private final ShardMail mail;
  private final KeyLocks keys;
  private final Runs runs;
  private final Map<String, Trial> byName = new HashMap<>();

  SharerTrials(Context context, ShardMail mail, KeyLocks keys, Runs runs) {
    this.context = context;
    this.mail = mail;
    this.keys = keys;
    this.runs = runs;
  }

  /** {@code verdict} gets why it will not do, or null. */
  void begin(KeyId key, Json output, Consumer<@Nullable String> verdict) {
    String name = context.nextName();
    Alarms.Alarm alarm = context.alarms.make(() -> end(name, "its sharers could not be asked"));
    alarm.ringBy(context.now() + PATIENCE_MILLIS);
    byName.put(name, new Trial(key, output, new HashSet<>(), alarm, verdict));
    send(
        key.shard(context.seat.shards()),
        new FindMessage.WhereWaiting(context.seat.shard(), name, key));
  }

  void on(FindMessage message) {
    switch (message) {
      case FindMessage.WhereWaiting(int from, var name, var key) ->
          send(from, new FindMessage.WaitingIn(name, keys.shardsWaitingFor(key)));
      case FindMessage.WaitingIn(var name, var shards) -> ask(name, shards);
      case FindMessage.TryFind question -> answer(question);
      case FindMessage.FindTried(int from, var name, var flaw) -> {
        Trial trial = byName.get(name);
        if (trial != null
            && trial.awaited().remove(from)
            && (flaw != null || trial.awaited().isEmpty())) {
          end(name, flaw);
        }
      }
    }
  }

  private void ask(String name, List<Integer> shards) {
    Trial trial = byName.get(name);
    if (trial == null || !trial.awaited().isEmpty()) {
      return;
    }
    trial.awaited().addAll(shards);
    var question = new FindMessage.TryFind(context.seat.shard(), name, trial.key(), trial.output());
    shards.forEach(shard -> send(shard, question));
    if (shards.isEmpty()) {
      end(name, null);
    }
  }

  private void answer(FindMessage.TryFind question) {
    var sharers = new ArrayList<Sharer>();
    for (WriteInTurn waiting : runs.claiming(question.key())) {
      WorkflowKey workflow = waiting.write().id().workflow();
      context
          .node
          .quarantine()
          .surviving(
              workflow,
              () -> Optional.of(waiting.outputCheck()),
              _ -> Optional.<OutputCheck>empty())
          .ifPresent(check -> sharers.add(new Sharer(workflow, check)));
    }
    var flaw = new AtomicReference<@Nullable String>();
    context.aside(
        question.key().namespace(),
        () -> flaw.set(firstFlaw(sharers, question.output())),
        () ->
            send(
                question.from(),
                new FindMessage.FindTried(context.seat.shard(), question.name(), flaw.get())));
  }

  private static @Nullable String firstFlaw(List<Sharer> sharers, Json output) {
    for (Sharer sharer : sharers) {
      String flaw;
      try {
        flaw = sharer.check().flawOf(output);
      } catch (RuntimeException | StackOverflowError e) {
        flaw = "could not be tried"; // On this thread, it would halt the node.
      }
      if (flaw != null) {
        return "in %s, which shares its key, its output %s".formatted(sharer.workflow().id(), flaw);
      }
    }
    return null;
  }

  private void end(String name, @Nullable String flaw) {
    Trial trial = byName.remove(name);
    if (trial != null) {
      trial.alarm().clear();
      trial.verdict().accept(flaw);
    }
  }

  private void send(int shard, FindMessage message) {
    mail.send(shard, new KeyMessage.OfFind(message));
  }
}
