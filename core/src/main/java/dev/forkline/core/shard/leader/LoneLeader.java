package dev.forkline.core.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.port.Catalog;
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
import dev.forkline.core.speculation.Speculator;
import dev.forkline.core.state.MemoryStore;
import dev.forkline.core.state.Store;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A real leader with no cluster. Its log is in memory, and its clock moves only when told to. */
public final class LoneLeader {
  /** Plays the tools, which answer at once. */
  public interface Outside {
    Outcome read(ToolCall call);

    Outcome write(ToolCall call, long now);

    /** Sees each effect before it is carried out. */
    void see(Effect effect);
  }

  private final Store store = new MemoryStore();
  private final Deque<Event> events = new ArrayDeque<>();
  private final Outside outside;
  private final NodePorts node;
  private Leader leader;
  private @Nullable Reply reply;
  private long now;
  private long term;
  private long requests;

  public LoneLeader(Catalog catalog, CallGate gate, Outside outside, long startsAt) {
    this.outside = outside;
    now = startsAt;
    node =
        new NodePorts(
            catalog,
            new LoneWorker(() -> now),
            (_, _) -> null,
            gate,
            new Speculator(catalog),
            events::add);
    leader = new Leader(new ShardTerm(0, 1, ++term), store, node, now);
    deliver(new Event.TimePassed());
  }

  public Store store() {
    return store;
  }

  public long now() {
    return now;
  }

  /** Has the leader of the next term take over. */
  public void failOver() {
    leader.resign(now);
    leader = new Leader(new ShardTerm(0, 1, ++term), store, node, now);
    deliver(new Event.TimePassed());
  }

  /**
   * Moves to the leader's next alarm, but not past the limit. Returns false if there is neither.
   */
  public boolean skipAhead(long limit) {
    long next = Math.min(leader.nextWakeAt(), limit);
    if (next == Long.MAX_VALUE) {
      return false;
    }
    now = Math.max(now, next);
    deliver(new Event.TimePassed());
    return true;
  }

  /** The request must be one that is answered without a wait. */
  public Reply ask(Request request) {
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
    outside.see(effect);
    switch (effect) {
      case Effect.Answer answer -> reply = answer.reply();
      case Effect.Show show -> reply = show.plan().readWhole(store);
      case Effect.Send send -> work(send.message());
      case Effect.Tell tell -> events.add(new Event.Told(tell.message()));
      case Effect.Consult _,
          Effect.Observe _,
          Effect.Advise _,
          Effect.FiringDue _,
          Effect.NoticeLost _ -> {}
    }
  }

  private void work(ToWorker order) {
    switch (order) {
      case ToWorker.Read(var call, _, _) ->
          report(new FromWorker.ReadEnded(call.id(), outside.read(call), 0));
      case ToWorker.Release(var call, var write, _) ->
          report(new FromWorker.WriteEnded(call.id(), write, outside.write(call, now), 0));
      case ToWorker.Adopt(int shard, long inTerm, _) ->
          report(new FromWorker.Holding(shard, inTerm, List.of()));
      // Every call ends at once, so there is never anything to ask about, forget or prepare.
      case ToWorker.Inquire _,
          ToWorker.Forget _,
          ToWorker.Renew _,
          ToWorker.Acknowledge _,
          ToWorker.Warm _,
          ToWorker.Staging _ -> {}
    }
  }

  private void report(FromWorker message) {
    events.add(new Event.Reported(LoneWorker.ID, message));
  }
}
