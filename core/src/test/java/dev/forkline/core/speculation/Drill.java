package dev.forkline.core.speculation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.guard.OpenGate;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.port.LoneWorker;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.NodePorts;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.shard.Urgency;
import dev.forkline.core.shard.leader.Leader;
import dev.forkline.core.state.Glimpse;
import dev.forkline.core.state.MemoryStore;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs one runbook again and again through a real leader and planner, on scripted tools. */
final class Drill implements Catalog {
  private static final String TOOLS =
      """
      {kind: tool, name: logs, effect: read, url: "http://127.0.0.1/"}
      ---
      {kind: tool, name: acme, effect: read, url: "http://127.0.0.1/", pool: acme}
      ---
      {kind: tool, name: zeta, effect: read, url: "http://127.0.0.1/", pool: zeta}
      ---
      {kind: tool, name: health, effect: live-read, url: "http://127.0.0.1/"}
      ---
      {kind: tool, name: users, effect: read, url: "http://127.0.0.1/",
       never_guess: {args: [user], output: [token]}}
      ---
      {kind: tool, name: scale, effect: write, url: "http://127.0.0.1/"}
      ---
      {kind: tool, name: chat, effect: write, url: "http://127.0.0.1/", affects: []}
      ---
      kind: runbook
      name: drill
      """;

  /** A call as its tool saw it. {@code at} counts from the workflow's start. */
  record Sent(String step, String args, long at, boolean guessed) {}

  /** How one workflow went. */
  record Trace(
      List<Sent> calls, long waited, List<Phase.Discarded> discarded, List<Sent> glimpses) {
    List<Sent> of(String step) {
      return calls.stream().filter(call -> call.step().equals(step)).toList();
    }

    List<Sent> guessed() {
      return calls.stream().filter(Sent::guessed).toList();
    }
  }

  private record Reply(long at, int order, FromWorker message) {}

  Speculator planner = new Speculator(this);
  Guessing guessing = Guessing.DEFAULT;
  int format = Formats.NEWEST;
  Mode mode = Mode.SPECULATIVE;
  String namespace = "default";
  String id = "w";
  String input = "{}";
  double busyness = 1;
  @Nullable Boolean cacheable = false;

  /** A leader goes on without a planner that throws, so nothing else would show that. */
  Consumer<Throwable> onPlannerBug = bug -> fail("the planner has thrown", bug);

  private final Map<String, Json> tools = new HashMap<>();
  private final Map<String, Tool> redefined = new HashMap<>();
  private final Json runbook;
  private final Map<String, Function<String, String>> answers = new HashMap<>();
  private final Map<String, LongSupplier> latencies = new HashMap<>();
  private final PriorityQueue<Reply> replies =
      new PriorityQueue<>(Comparator.comparingLong(Reply::at).thenComparingInt(Reply::order));
  private final Map<String, Long> downUntil = new HashMap<>();
  private final List<Sent> sent = new ArrayList<>();
  private final List<Sent> glimpses = new ArrayList<>();
  private long now;
  private long start;

  Drill(String steps) {
    var file = new SourceFile("drill.yaml", (TOOLS + steps).getBytes(UTF_8));
    var reading = Documents.read(List.of(file), Map.of());
    assertThat(reading.problems()).isEmpty();
    List<Document> documents = reading.documents();
    runbook = documents.getLast().source();
    documents.subList(0, documents.size() - 1).forEach(t -> tools.put(t.name(), t.source()));
  }

  /** JSON here has single quotes. Steps answer {} after a second, unless told otherwise. */
  Drill answers(String step, Function<String, String> byArgs) {
    answers.put(step, byArgs);
    return this;
  }

  Drill answers(String step, String output) {
    return answers(step, _ -> output);
  }

  /** The step's calls get a 503 for so long after the workflow's start. */
  Drill failsFor(String step, long millis) {
    downUntil.put(step, millis);
    return this;
  }

  /** A reply that stays the same for one run, and that nothing else gives away. */
  String newName(String of) {
    return "{'name':'%x'}".formatted(new SplittableRandom(start + of.hashCode()).nextLong());
  }

  void redefine(String tool) {
    Tool latest = Tool.of(json(tool));
    tools.put(latest.name(), json(tool));
    redefined.put(latest.name(), latest);
  }

  Drill takes(String step, LongSupplier millis) {
    latencies.put(step, millis);
    return this;
  }

  Drill train(int runs) {
    for (int i = 0; i < runs; i++) {
      run();
    }
    return this;
  }

  /** Runs it so many times, and counts all the calls. */
  int callsOf(int runs) {
    return IntStream.range(0, runs).map(_ -> run().calls().size()).sum();
  }

  private CallGate gate() {
    return new OpenGate() {
      @Override
      public double busyness(String namespace, Tool tool, long now) {
        return busyness;
      }
    };
  }

  Trace run() {
    planner.reportFailuresTo((_, bug) -> onPlannerBug.accept(bug));
    var store = new MemoryStore();
    var node =
        new NodePorts(this, new LoneWorker(() -> now), (_, _) -> null, gate(), planner, _ -> {});
    start = now += 1_000_000;
    sent.clear();
    glimpses.clear();
    replies.clear();
    var leader = new Leader(new ShardTerm(0, 1, 1), store, node, now);
    var key = new WorkflowKey(namespace, id);
    var submit = new Request.Submit(key, "drill", json(input), mode, false, "test", null);
    deliver(leader, store, new Event.Asked(1, submit));
    while (!requireNonNull(store.progress(key)).status().isEnded()) {
      Reply next = replies.peek();
      if (next != null && next.at() <= leader.nextWakeAt()) {
        now = replies.remove().at();
        deliver(leader, store, new Event.Reported(LoneWorker.ID, next.message()));
      } else {
        now = Math.max(now, leader.nextWakeAt());
        assertThat(now - start).as("the workflow ends").isLessThan(1_000_000);
        deliver(leader, store, new Event.TimePassed());
      }
    }
    var end = (Phase.Ended) requireNonNull(store.progress(key)).phase();
    var trace = new Trace(List.copyOf(sent), now - start, end.discarded(), List.copyOf(glimpses));
    while (!replies.isEmpty()) {
      now = replies.peek().at();
      deliver(leader, store, new Event.Reported(LoneWorker.ID, replies.remove().message()));
    }
    return trace;
  }

  private void deliver(Leader leader, MemoryStore store, Event event) {
    for (Effect effect : leader.on(event, now)) {
      if (effect instanceof Effect.Send(_, ToWorker.Read(var call, var version, _))) {
        long took = took(version.glimpse() == Glimpse.HINT ? "hint" : call.step());
        reply(took, new FromWorker.ReadEnded(call.id(), answer(call), took));
        if (version.glimpse() != null) {
          glimpses.add(sent.getLast());
        }
      } else if (effect instanceof Effect.Send(_, ToWorker.Release(var call, var write, _))) {
        long took = took(call.step());
        reply(took, new FromWorker.WriteEnded(call.id(), write, answer(call), took));
      }
    }
    if (leader.urgency() != Urgency.NONE) {
      store.apply(leader.cut());
      deliver(leader, store, new Event.Committed());
    }
  }

  private long took(String step) {
    return latencies.getOrDefault(step, () -> 1_000).getAsLong();
  }

  private Outcome answer(ToolCall call) {
    String args = call.args().toString().replace('"', '\'');
    sent.add(new Sent(call.step(), args, now - start, call.speculative()));
    if (now - start < downUntil.getOrDefault(call.step(), 0L)) {
      return new Outcome.Unknown("HTTP 503", 0);
    }
    return new Outcome.Succeeded(
        json(answers.getOrDefault(call.step(), _ -> "{}").apply(args)), null, cacheable);
  }

  private void reply(long took, FromWorker message) {
    replies.add(new Reply(now + took, sent.size(), message));
  }

  private static Json json(String text) {
    return Json.parse(text.replace('\'', '"'));
  }

  @Override
  public Program program(String namespace, String name) {
    return Program.of(runbook, tools);
  }

  @Override
  public @Nullable Tool tool(String namespace, String name) {
    return redefined.get(name);
  }

  @Override
  public boolean holds(String namespace, String name, String tool) {
    return false;
  }

  @Override
  public int format() {
    return format;
  }

  @Override
  public Guessing guessing(String namespace, String name, String tool) {
    return guessing;
  }
}
