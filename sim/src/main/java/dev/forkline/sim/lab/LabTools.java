package dev.forkline.sim.lab;

import dev.forkline.bench.workload.Attempt;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.World;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.runbook.Tool;
import dev.forkline.sim.world.Agenda;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The workload's tools. They count calls by workflow. */
final class LabTools {
  /** What the tools have seen of one workflow. */
  private static final class History {
    final Map<Call, Integer> attempts = new HashMap<>();
    final List<String> writes = new ArrayList<>();
    final Map<Call, Long> openUntil = new HashMap<>();
    int refusals;
    int hedges;
    long busyMillis;
  }

  private final World world;
  private final Agenda agenda;
  private final LabSlots slots;
  private final Map<String, History> histories = new HashMap<>();
  private long requests;

  LabTools(World world, Agenda agenda, LabSlots slots) {
    this.slots = slots;
    this.world = world;
    this.agenda = agenda;
  }

  /** Makes one attempt, and hands over its outcome when the tool has finished. */
  void call(ToolCall request, Consumer<Outcome> onEnd) {
    @SuppressWarnings("unchecked") // A JSON object's keys are strings.
    Map<String, Object> args = Documents.read(request.args().bytes(), Map.class);
    Tool tool = Tool.of(request.tool());
    var call = new Call(request.workflow().id(), tool.name(), args);
    History history = histories.computeIfAbsent(call.workflow(), _ -> new History());
    Attempt attempt = world.attempt(call, history.attempts.getOrDefault(call, 0));
    long millis = Math.round(attempt.seconds() * 1_000);
    long queued = slots.take(call.tool(), request.speculative(), millis, agenda.now());
    if (queued == LabSlots.REFUSED) {
      history.refusals++;
      agenda.after(1, () -> onEnd.accept(new Outcome.NotApplied("429", 0, true)));
      return;
    }
    history.attempts.merge(call, 1, Integer::sum);
    history.busyMillis += millis;
    history.hedges += agenda.now() < history.openUntil.getOrDefault(call, 0L) ? 1 : 0;
    history.openUntil.merge(
        call, agenda.now() + Math.min(queued + millis, tool.timeoutMillis()), Math::max);
    if (queued + millis > tool.timeoutMillis() && !world.workload().tool(call.tool()).writes()) {
      agenda.after(tool.timeoutMillis(), () -> onEnd.accept(new Outcome.Unknown("time-out", 0)));
      return;
    }
    Outcome outcome = outcome(call, attempt.fate(), history);
    agenda.after(queued + millis, () -> onEnd.accept(outcome));
  }

  private Outcome outcome(Call call, Attempt.Fate fate, History history) {
    boolean writes = world.workload().tool(call.tool()).writes();
    // No operator is here to resolve a doubt, so a write's outcome is always known.
    if (writes && fate == Attempt.Fate.FAILED) {
      return new Outcome.NotApplied("503", 0, false);
    }
    if (!writes && fate != Attempt.Fate.ANSWERED) {
      return new Outcome.Unknown("503", 0);
    }
    var reply = new LinkedHashMap<>(world.answer(call, history.writes));
    reply.put("request_id", "r" + requests++);
    if (writes) {
      history.writes.add(call.tool());
    }
    return new Outcome.Succeeded(LabCatalog.json(reply), null);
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
