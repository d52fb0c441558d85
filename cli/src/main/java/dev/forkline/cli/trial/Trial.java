package dev.forkline.cli.trial;

import static java.util.Objects.requireNonNull;

import dev.forkline.cli.trial.Expectation.Sent;
import dev.forkline.core.guard.OpenGate;
import dev.forkline.core.port.LoneWorker;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.NodePorts;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.shard.Urgency;
import dev.forkline.core.shard.leader.Leader;
import dev.forkline.core.speculation.Speculator;
import dev.forkline.core.state.MemoryStore;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Tool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one test on a real leader, whose log is in memory and whose clock skips every wait. */
final class Trial {
  private static final int MAX_CALLS = 100_000;

  private final Scenario scenario;
  private final WorkflowKey key;
  private final Cast cast;
  private final Store store = new MemoryStore();
  private final Deque<Event> events = new ArrayDeque<>();
  private final List<Sent> writes = new ArrayList<>();
  private final Leader leader;
  private @Nullable Reply reply;
  private long now;
  private long requests;
  private int calls;

  private Trial(Program program, Scenario scenario) {
    this.scenario = scenario;
    key = new WorkflowKey("default", scenario.id());
    cast = new Cast(scenario);
    now = scenario.startedAt();
    var catalog = new LoneRunbook(program);
    var worker = new LoneWorker(() -> now);
    var around =
        new NodePorts(
            catalog, worker, (_, _) -> null, new OpenGate(), new Speculator(catalog), events::add);
    leader = new Leader(new ShardTerm(0, 1, 1), store, around, now);
  }

  /** A line for each way in which the test fails; none if it passes. */
  static List<String> run(Program program, Scenario scenario) {
    try {
      return new Trial(program, scenario).run(Runbook.of(program.runbook()).name());
    } catch (Cast.Stuck e) {
      return List.of(String.valueOf(e.getMessage()));
    }
  }

  private List<String> run(String runbook) {
    deliver(new Event.TimePassed());
    var submit =
        new Request.Submit(key, runbook, scenario.input(), Mode.SERIAL, false, "test", null);
    if (ask(submit) instanceof Reply.Refused refused) {
      return List.of("it did not start: " + refused.message());
    }
    boolean goesOn = true;
    while (goesOn) {
      goesOn =
          switch (requireNonNull(store.progress(key)).phase()) {
            case Phase.Ended _, Phase.Doubting _, Phase.Held _ -> false;
            case Phase.Approving approval -> decide(approval);
            case Phase.Running _, Phase.Sleeping _ -> skipAhead(Long.MAX_VALUE);
          };
    }
    var state = (Reply.Found) ask(Request.Get.now(key));
    for (boolean moved = true; moved && hasOpenNotice(); ) {
      moved = skipAhead(Long.MAX_VALUE);
    }
    return scenario.expectation().unmet(state, writes);
  }

  /** A notice is retried after its workflow has stopped, and may still be lost. */
  private boolean hasOpenNotice() {
    return store.writes().stream()
        .anyMatch(
            write ->
                write.order().id().step().startsWith(WriteId.NOTICE_PREFIX)
                    && (write.state().stage() instanceof Write.Stage.Due
                        || write.state().stage() instanceof Write.Stage.Released));
  }

  /** Returns false if the workflow is left waiting. */
  private boolean decide(Phase.Approving approval) {
    Cue.Answer answer = cast.decision(approval.step());
    if (!(answer instanceof Cue.Decision word)) {
      return answer != null && skipAhead(Long.MAX_VALUE);
    }
    if (now < word.at()) {
      return skipAhead(word.at());
    }
    return ask(new Request.Decide(key, approval.step(), word.approved(), word.comment(), word.by()))
        instanceof Reply.Found;
  }

  /**
   * Moves to the leader's next alarm, but not past the limit. Returns false if there is neither.
   */
  private boolean skipAhead(long limit) {
    long next = Math.min(leader.nextWakeAt(), limit);
    if (next == Long.MAX_VALUE) {
      return false;
    }
    now = Math.max(now, next);
    deliver(new Event.TimePassed());
    return true;
  }

  private Reply ask(Request request) {
    reply = null;
    deliver(new Event.Asked(++requests, request));
    return requireNonNull(reply);
  }

  /** Delivers the event, and all that follows from it at this instant. */
  private void deliver(Event first) {
    events.add(first);
    while (!events.isEmpty()) {
      leader.on(events.remove(), now).forEach(this::perform);
      if (leader.urgency() != Urgency.NONE) {
        store.apply(leader.cut());
        events.add(new Event.Committed());
      }
    }
  }

  private void perform(Effect effect) {
    switch (effect) {
      case Effect.Answer answer -> reply = answer.reply();
      case Effect.Show show -> reply = show.plan().readWhole(store);
      case Effect.Send send -> work(send.message());
      case Effect.Tell tell -> events.add(new Event.Told(tell.message()));
      case Effect.Observe _, Effect.Advise _ -> {}
      case Effect.FiringDue _ -> {}
      case Effect.NoticeLost lost -> throw new Cast.Stuck("a notice was lost: " + lost.reason());
    }
  }

  private void work(ToWorker order) {
    switch (order) {
      case ToWorker.Read(var call, _, _) ->
          report(new FromWorker.ReadEnded(call.id(), answer(call), 0));
      case ToWorker.Release(var call, var write, _) -> {
        writes.add(new Sent(Tool.of(call.tool()).name(), call.args(), now - scenario.startedAt()));
        report(new FromWorker.WriteEnded(call.id(), write, answer(call), 0));
      }
      case ToWorker.Adopt(int shard, long term, _) ->
          report(new FromWorker.Holding(shard, term, List.of()));
      // Every call ends at once, so there is never anything to ask about, forget or prepare.
      case ToWorker.Inquire _,
          ToWorker.Forget _,
          ToWorker.Renew _,
          ToWorker.Acknowledge _,
          ToWorker.Warm _ -> {}
    }
  }

  private Outcome answer(ToolCall call) {
    if (++calls > MAX_CALLS) {
      throw new Cast.Stuck(
          "step \"%s\": a test may make at most %d calls".formatted(call.step(), MAX_CALLS));
    }
    return cast.answer(call);
  }

  private void report(FromWorker message) {
    events.add(new Event.Reported(LoneWorker.ID, message));
  }
}
