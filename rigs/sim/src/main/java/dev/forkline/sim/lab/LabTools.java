package dev.forkline.sim.lab;

import static java.util.Objects.requireNonNull;

import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.tools.Slots;
import dev.forkline.bench.tools.Slots.Stay;
import dev.forkline.bench.workload.Attempt;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.OwnWrites;
import dev.forkline.bench.workload.ServerSpec.Full;
import dev.forkline.bench.workload.ServiceWrites;
import dev.forkline.bench.workload.Stamp;
import dev.forkline.bench.workload.World;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.sim.world.Agenda;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The workload's tools. They count calls by workflow. */
final class LabTools {
  /** What the tools have seen of one workflow. */
  private static final class History {
    final Map<Call, Integer> attempts = new HashMap<>();
    final Map<String, Double> writesEndedAt = new HashMap<>();
    final List<CallRecord> answered = new ArrayList<>();
    final Map<Call, Integer> open = new HashMap<>();
    int refusals;
    int hedges;
    long busyMillis;
  }

  private static final long MICROS = 1_000;
  private static final Outcome TIMED_OUT = new Outcome.Unknown("time-out", 0);

  private final World world;
  private final Agenda agenda;
  private final Congestion congestion;
  private final Map<String, Slots> servers;
  private final Map<String, History> histories = new HashMap<>();
  private final ServiceWrites services;
  private long requests;

  LabTools(Setup setup, World world, Agenda agenda, Congestion congestion) {
    this.world = world;
    this.agenda = agenda;
    this.congestion = congestion;
    services = new ServiceWrites(world.workload());
    servers = Slots.byTool(setup.workload(), setup.slots(), 1);
  }

  /** Makes one attempt, and hands over its outcome when the tool has finished. */
  void call(ToolCall request, Consumer<Outcome> onEnd) {
    var args = Documents.object(Documents.read(request.args().bytes(), Map.class));
    Tool tool = Tool.of(request.tool());
    var call = new Call(request.workflow().id(), tool.name(), args);
    History history = histories.computeIfAbsent(call.workflow(), _ -> new History());
    Attempt attempt = world.attempt(call, history.attempts.getOrDefault(call, 0));
    long millis = Math.round(attempt.seconds() * 1_000);
    long now = agenda.now();
    Congestion.Count second = congestion.at(now);
    second.guessed += request.speculative() ? 1 : 0;
    Slots server = servers.get(call.tool());
    Stay stay =
        server == null
            ? Stay.of(now * MICROS, millis * MICROS)
            : server.take(now * MICROS, millis * MICROS);
    if (stay == null) {
      history.refusals++;
      second.refused += request.speculative() ? 0 : 1;
      second.refusedGuesses += request.speculative() ? 1 : 0;
      refuse(requireNonNull(server).full(), tool, onEnd);
      return;
    }
    second.queuedMillis += request.speculative() ? 0 : stay.started() / MICROS - now;
    history.attempts.merge(call, 1, Integer::sum);
    history.busyMillis += millis;
    history.hedges += history.open.merge(call, 1, Integer::sum) > 1 ? 1 : 0;
    // Only a small server's runs can count a doubt, so no other write times out.
    boolean patient = tool.effect() == ToolEffect.WRITE && world.workload().server() == null;
    await(
        stay,
        patient ? Long.MAX_VALUE : now + tool.timeoutMillis(),
        outcome(request, call, attempt.fate(), history),
        outcome -> {
          history.open.merge(call, -1, Integer::sum);
          onEnd.accept(outcome);
        });
  }

  private void refuse(Full full, Tool tool, Consumer<Outcome> onEnd) {
    switch (full) {
      case FAILS -> agenda.after(1, () -> onEnd.accept(new Outcome.Unknown("503", 0)));
      case DROPS -> agenda.after(tool.timeoutMillis(), () -> onEnd.accept(TIMED_OUT));
      case THROTTLES, QUEUES, SHARES ->
          agenda.after(1, () -> onEnd.accept(new Outcome.NotApplied("429", 0, true)));
    }
  }

  private void await(Stay stay, long until, Supplier<Outcome> outcome, Consumer<Outcome> onEnd) {
    long now = agenda.now();
    long end = stay.end().applyAsLong(now * MICROS) / MICROS;
    if (end <= now || until <= now) {
      onEnd.accept(end <= now ? outcome.get() : TIMED_OUT);
    } else {
      agenda.after(Math.min(end, until) - now, () -> await(stay, until, outcome, onEnd));
    }
  }

  /**
   * The answer is of the time at which the call arrives, and its stamp of the time that it ends.
   */
  private Supplier<Outcome> outcome(
      ToolCall request, Call call, Attempt.Fate fate, History history) {
    boolean writes = world.workload().tool(call.tool()).writes();
    // No operator is here to resolve a doubt, so a write's outcome is always known.
    if (writes && fate == Attempt.Fate.FAILED) {
      return () -> new Outcome.NotApplied("503", 0, false);
    }
    if (!writes && fate != Attempt.Fate.ANSWERED) {
      return () -> new Outcome.Unknown("503", 0);
    }
    long asked = agenda.now();
    var moment = services.moment(call, asked - Agenda.START);
    var answer = world.answer(call, new OwnWrites(history.writesEndedAt, asked / 1e3), moment);
    String requestId = "r" + requests++;
    return () -> {
      if (writes) {
        services.wrote(call);
        history.writesEndedAt.put(call.tool(), agenda.now() / 1e3);
      }
      Stamp stamp = world.stamp(call, asked * MICROS, agenda.now() * MICROS, moment);
      history.answered.add(
          new CallRecord(
              request.step(),
              call.tool(),
              Draw.hash(call.args()),
              null,
              request.speculative(),
              stamp.asked(),
              stamp.asked(),
              stamp.answered(),
              200,
              writes,
              requestId));
      return Outcome.Succeeded.with(
          LabCatalog.json(world.reply(call, answer, requestId, stamp)), false);
    };
  }

  /** The calls of a workflow that were answered. */
  List<CallRecord> recordOf(String workflow) {
    History history = histories.get(workflow);
    return history == null ? List.of() : history.answered;
  }

  /** Forgets a workflow that has ended, and returns what it took. */
  Usage takeUsage(String workflow) {
    History history = histories.remove(workflow);
    if (history == null) {
      return new Usage(0, 0, 0);
    }
    int calls = history.refusals + history.attempts.values().stream().mapToInt(n -> n).sum();
    return new Usage(calls, history.hedges, history.busyMillis / 1e3);
  }
}
