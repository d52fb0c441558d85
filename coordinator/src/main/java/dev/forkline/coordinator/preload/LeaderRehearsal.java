package dev.forkline.coordinator.preload;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.Guard;
import dev.forkline.core.guard.LeaseProtocol;
import dev.forkline.core.guard.Mail;
import dev.forkline.core.history.BatchPacker;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.port.LoneWorker;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.NodePorts;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.shard.Urgency;
import dev.forkline.core.shard.leader.Leader;
import dev.forkline.core.speculation.Speculator;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.MemoryStore;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.OrderPacker;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Tool;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Leads a shard that is only in memory, through a change of leader. A process's first lead loads
 * about a thousand classes, and every shard that it had been handed would stand still meanwhile.
 */
final class LeaderRehearsal {
  private static final String RUNBOOK =
      """
      {"kind": "runbook", "name": "rehearsal", "output": {"n": "${{ steps.b.n + 1 }}"}, "steps": [
        {"id": "a", "tool": "read", "args": {"name": "${{ input.name }}"}},
        {"id": "b", "tool": "read", "if": "steps.a.n > 0", "args": {"name": "x${{ steps.a.name }}"}},
        {"id": "c", "tool": "read", "for_each": "[1, 2]", "args": {"n": "${{ item }}"}},
        {"id": "d", "wait": "1s"},
        {"id": "e", "tool": "write", "args": {"name": "${{ steps.b.name }}"}},
        {"id": "f", "tool": "write", "idempotency_key": "k", "idempotency_window": "1h"}]}
      """;
  private static final Json VALUE = Json.parse("{\"name\": \"a\", \"n\": 1}");
  private static final long WAIT_MILLIS = 10_000;
  private static final long TICK_MILLIS = 1_000;

  private final Catalog catalog =
      new Props(
          Program.of(Json.parse(RUNBOOK), Map.of("read", tool("read"), "write", tool("write"))));
  private final Speculator planner = new Speculator(catalog);
  private final Guard guard = new Guard(catalog, 1, () -> {});
  private final LeaseProtocol leases = new LeaseProtocol(guard, new Alone());
  private final Store store = new MemoryStore();
  private final Deque<Event> events = new ArrayDeque<>();
  private long term;
  private long now;
  private Leader leader = nextLeader();

  private LeaderRehearsal() {}

  /** Returns how its workflows ended. The later ones run on guesses. */
  static List<Status> play() {
    var rehearsal = new LeaderRehearsal();
    return Stream.of("first", "second", "third").map(rehearsal::run).toList();
  }

  private static Json tool(String effect) {
    return Json.parse(
        """
      {"kind": "tool", "name": "%1$s", "effect": "%1$s", "url": "http://rehearsal.invalid/%1$s"}
      """
            .formatted(effect));
  }

  private Leader nextLeader() {
    var node =
        new NodePorts(
            catalog, new LoneWorker(() -> now), (_, _) -> null, guard, planner, events::add);
    return new Leader(new ShardTerm(0, 1, ++term), store, node, now);
  }

  private Status run(String id) {
    var key = new WorkflowKey("rehearsal", id);
    ask(new Request.Submit(key, "rehearsal", VALUE, Mode.SPECULATIVE, false, "nobody", null));
    leader.resign(now);
    events.clear();
    leader = nextLeader();
    for (long until = now + WAIT_MILLIS; now < until; now += TICK_MILLIS) {
      leases.send(now).forEach((to, mail) -> leases.receive(to, carried(mail, Mail.class), now));
      deliver(new Event.TimePassed());
    }
    ask(Request.Get.now(key));
    return requireNonNull(store.progress(key)).status();
  }

  private void ask(Request request) {
    deliver(new Event.Asked(now, carried(request, Request.class)));
  }

  private void deliver(Event first) {
    events.add(first);
    while (!events.isEmpty()) {
      leader.on(events.remove(), now).forEach(this::perform);
      if (leader.urgency() != Urgency.NONE) {
        store.apply(carried(BatchPacker.pack(leader.cut(), BatchPacker.INLINE_BYTES), Batch.class));
        events.add(new Event.Committed());
      }
    }
  }

  private void perform(Effect effect) {
    switch (effect) {
      case Effect.Answer answer -> carried(answer.reply(), Reply.class);
      case Effect.Show show -> carried(show.plan().readWhole(store), Reply.class);
      case Effect.Tell tell ->
          events.add(new Event.Told(carried(tell, Effect.Tell.class).message()));
      case Effect.Send send -> work(send.message());
      default -> {}
    }
  }

  private void work(ToWorker order) {
    carried(new OrderPacker().pack(order), Downlink.class);
    var done = new Outcome.Succeeded(VALUE, null);
    switch (order) {
      case ToWorker.Read read -> report(new FromWorker.ReadEnded(read.call().id(), done, 0));
      case ToWorker.Release it ->
          report(new FromWorker.WriteEnded(it.call().id(), it.write(), done, 0));
      case ToWorker.Adopt it -> report(new FromWorker.Holding(it.shard(), it.term(), List.of()));
      default -> {}
    }
  }

  private void report(FromWorker message) {
    carried(new Uplink.Report(message), Uplink.class);
    events.add(new Event.Reported(LoneWorker.ID, message));
  }

  /** The codec, too, prepares each kind of record at its first use. */
  private static <T> T carried(T record, Class<T> type) {
    return Codec.decode(Codec.encode(record, Formats.NEWEST), type);
  }

  private record Props(Program only) implements Catalog {
    @Override
    public Program program(String namespace, String runbook) {
      return only;
    }

    @Override
    public Tool tool(String namespace, String name) {
      return Tool.of(requireNonNull(only.tools().get(name)));
    }

    @Override
    public boolean holds(String namespace, String runbook, String tool) {
      return false;
    }

    @Override
    public Guessing guessing(String namespace, String runbook, String tool) {
      return Guessing.DEFAULT;
    }
  }

  private static final class Alone implements LeaseProtocol.Cluster {
    @Override
    public int shards() {
      return 1;
    }

    @Override
    public List<String> live() {
      return List.of(leader(0));
    }

    @Override
    public String leader(int shard) {
      return "self";
    }
  }
}
