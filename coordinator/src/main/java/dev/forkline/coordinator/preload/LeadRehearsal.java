package dev.forkline.coordinator.preload;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.guard.Guard;
import dev.forkline.core.guard.LeaseProtocol;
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
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Leads a few made-up workflows in memory, only so that a leader's code is loaded and linked. It
 * shares nothing with the node, and sends nothing.
 */
final class LeadRehearsal implements LoneLeader.Outside, LeaseProtocol.Cluster {
  /** Enough for the later ones to be guessed at. */
  private static final int WORKFLOWS = 4;

  private static final int MAX_TICKS = 100;
  private static final long TICK_MILLIS = 100;
  private static final long STARTS_AT = 1_800_000_000_000L;
  private static final String NODE = "rehearsal";

  private static final String RUNBOOK =
      """
      {"kind": "runbook", "name": "rehearsal", "deadline": "1h",
       "inputs": {"name": "string"},
       "steps": [
        {"id": "a", "tool": "look", "args": {"name": "${{ input.name }}"}},
        {"id": "b", "tool": "look", "if": "steps.a.hits > 1", "for_each": "steps.a.items",
         "args": {"name": "${{ item }}"}},
        {"id": "c", "tool": "limited", "args": {"text": "${{ size(steps.b) }} of ${{ input.name }}"}},
        {"id": "d", "tool": "act", "args": {"name": "${{ steps.c.items[0] }}"},
         "idempotency_key": "${{ steps.a.items[0] }}", "idempotency_window": "1h"},
        {"id": "e", "approval": {"message": "${{ workflow.id }}", "timeout": "1h"}},
        {"id": "f", "tool": "act", "for_each": "steps.a.items", "at_once": 2,
         "args": {"since": "${{ workflow.started_at - duration('1m') }}"}},
        {"id": "g", "wait": "100ms"},
        {"id": "h", "tool": "look", "until": "output.hits > 1"}],
       "output": {"hits": "${{ steps.h.hits }}"}}
      """;

  private final Outcome answer =
      new Outcome.Succeeded(Json.parse("{\"hits\": 2, \"items\": [\"x\", \"y\"]}"), null);
  private final LeaseProtocol leases;
  private final LoneLeader leader;

  private LeadRehearsal() {
    var tools =
        Map.of(
            "look", tool("look", "read", ", \"never_guess\": {\"output\": [\"id\"]}"),
            "limited", tool("limited", "read", ", \"max_concurrency\": 8, \"max_rate\": 100"),
            "act", tool("act", "write", ""));
    var catalog = new LoneRunbook(Program.of(Json.parse(RUNBOOK), tools));
    var guard = new Guard(catalog, 1, () -> {});
    leases = new LeaseProtocol(guard, this);
    leader = new LoneLeader(catalog, guard, this, STARTS_AT);
  }

  /** Returns the last answer about each workflow. */
  static List<Reply> run() {
    var rehearsal = new LeadRehearsal();
    var answers = new ArrayList<Reply>();
    for (int i = 0; i < WORKFLOWS; i++) {
      answers.add(rehearsal.lead(new WorkflowKey(NODE, "w" + i), i == 0));
    }
    return answers;
  }

  private static Json tool(String name, String effect, String more) {
    return Json.parse(
        """
        {"kind": "tool", "name": "%s", "effect": "%s", "url": "http://rehearsal.invalid/"%s}
        """
            .formatted(name, effect, more));
  }

  private Reply lead(WorkflowKey key, boolean failsOver) {
    Json input = Json.parse("{\"name\": \"x\"}");
    ask(new Request.Submit(key, "rehearsal", input, Mode.SPECULATIVE, false, NODE, null));
    for (int tick = 0; tick < MAX_TICKS && !leader.store().live().isEmpty(); tick++) {
      if (requireNonNull(leader.store().progress(key)).phase() instanceof Phase.Approving at) {
        if (failsOver) {
          leader.failOver();
        }
        ask(new Request.Decide(key, at.step(), true, "", NODE));
      }
      leases.send(leader.now()).values().forEach(mail -> leases.receive(NODE, mail, leader.now()));
      leader.skipAhead(leader.now() + TICK_MILLIS);
    }
    return ask(Request.Get.now(key));
  }

  private Reply ask(Request request) {
    return carried(leader.ask(carried(request, Request.class)), Reply.class);
  }

  private static <T> T carried(T message, Class<T> type) {
    return Codec.decode(Codec.encode(message), type);
  }

  @Override
  public Outcome read(ToolCall call) {
    return carried(answer, Outcome.class);
  }

  @Override
  public Outcome write(ToolCall call, long now) {
    return answer;
  }

  @Override
  public void see(Effect effect) {
    switch (effect) {
      case Effect.Send send -> Codec.encode(send.message());
      case Effect.Tell tell -> carried(tell, Effect.Tell.class);
      default -> {}
    }
  }

  @Override
  public int shards() {
    return 1;
  }

  @Override
  public @Nullable Integer grownCount() {
    return null;
  }

  @Override
  public List<String> live() {
    return List.of(NODE);
  }

  @Override
  public String leader(int shard) {
    return NODE;
  }
}
