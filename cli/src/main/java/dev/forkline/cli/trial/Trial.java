package dev.forkline.cli.trial;

import static java.util.Objects.requireNonNull;

import dev.forkline.cli.trial.Expectation.Sent;
import dev.forkline.core.guard.OpenGate;
import dev.forkline.core.port.LoneRunbook;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.leader.LoneLeader;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.List;

/** Runs one test on a real leader, whose log is in memory and whose clock skips every wait. */
final class Trial implements LoneLeader.Outside {
  private static final int MAX_CALLS = 100_000;

  /** It is not who decides unless a test says so, so that an approval with not_starter passes. */
  private static final String STARTER = "starter";

  private final Scenario scenario;
  private final WorkflowKey key;
  private final MockTools mocks;
  private final List<Sent> writes = new ArrayList<>();
  private final LoneLeader leader;
  private int calls;

  private Trial(Program program, Scenario scenario) {
    this.scenario = scenario;
    key = new WorkflowKey("default", scenario.id());
    mocks = new MockTools(scenario);
    leader = new LoneLeader(new LoneRunbook(program), new OpenGate(), this, scenario.startedAt());
  }

  /** A line for each way in which the test fails; none if it passes. */
  static List<String> run(Program program, Scenario scenario) {
    try {
      return new Trial(program, scenario).run(Runbook.of(program.runbook()).name());
    } catch (MockTools.Stuck e) {
      return List.of(String.valueOf(e.getMessage()));
    }
  }

  private List<String> run(String runbook) {
    var submit =
        new Request.Submit(key, runbook, scenario.input(), Mode.SERIAL, false, STARTER, null);
    if (leader.ask(submit) instanceof Reply.Refused refused) {
      return List.of("it did not start: " + refused.message());
    }
    boolean goesOn = true;
    while (goesOn) {
      goesOn =
          switch (requireNonNull(leader.store().progress(key)).phase()) {
            case Phase.Ended _, Phase.Doubting _, Phase.Held _, Phase.Locking _ -> false;
            case Phase.Listening listening -> signal(listening.step());
            case Phase.Approving approval -> decide(approval);
            case Phase.Running _, Phase.Sleeping _ -> leader.skipAhead(Long.MAX_VALUE);
          };
    }
    var state = (Reply.Found) leader.ask(Request.Get.now(key));
    for (boolean moved = true; moved && hasOpenNotice(); ) {
      moved = leader.skipAhead(Long.MAX_VALUE);
    }
    return scenario.expectation().unmet(state, writes);
  }

  /** A notice is retried after its workflow has stopped, and may still be lost. */
  private boolean hasOpenNotice() {
    return leader.store().writes().stream()
        .anyMatch(
            write ->
                write.order().id().step().startsWith(WriteId.NOTICE_PREFIX)
                    && (write.state().stage() instanceof Write.Stage.Due
                        || write.state().stage() instanceof Write.Stage.Checking
                        || write.state().stage() instanceof Write.Stage.Released));
  }

  private boolean signal(String step) {
    MockReply.Answer answer = mocks.decision(step);
    return answer instanceof MockReply.Output(var body)
        ? leader.ask(new Request.Signal(key, step, body, body.digest(), null))
            instanceof Reply.Signalled
        : (answer != null && leader.skipAhead(Long.MAX_VALUE));
  }

  /** Returns false if the workflow is left waiting. Whoever decides is one of its approvers. */
  private boolean decide(Phase.Approving approval) {
    MockReply.Answer answer = mocks.decision(approval.step());
    if (!(answer instanceof MockReply.Decision word)) {
      return answer != null && leader.skipAhead(Long.MAX_VALUE);
    }
    if (leader.now() < word.at()) {
      return leader.skipAhead(word.at());
    }
    return leader.ask(
            new Request.Decide(
                key,
                approval.step(),
                word.approved(),
                word.comment(),
                word.by(),
                approval.deciders() == null ? null : approval.deciders().groups()))
        instanceof Reply.Found;
  }

  @Override
  public Outcome write(ToolCall call, long now) {
    writes.add(new Sent(Tool.of(call.tool()).name(), call.args(), now - scenario.startedAt()));
    return read(call);
  }

  @Override
  public void see(Effect effect) {
    if (effect instanceof Effect.NoticeLost lost) {
      throw new MockTools.Stuck("a notice was lost: " + lost.reason());
    }
  }

  @Override
  public Outcome read(ToolCall call) {
    if (++calls > MAX_CALLS) {
      throw new MockTools.Stuck(
          "step \"%s\": a test may make at most %d calls".formatted(call.step(), MAX_CALLS));
    }
    return mocks.answer(call);
  }
}
