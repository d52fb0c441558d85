package dev.forkline.sim.lab;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.port.LoneWorker;
import dev.forkline.core.predictor.TablePredictor;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.NodePorts;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.shard.Urgency;
import dev.forkline.core.shard.leader.Leader;
import dev.forkline.core.sharing.SharedReads;
import dev.forkline.core.speculation.Speculator;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.MemoryStore;
import dev.forkline.sim.world.Agenda;
import java.util.List;
import java.util.function.Consumer;

/** A coordinator that leads one shard, with one worker that never fails. */
final class LabNode {
  private static final long COMMIT_MILLIS = 5;

  final Speculator planner;
  private final Agenda agenda;
  private final LabTools tools;
  private final Consumer<Effect> outside;
  private final MemoryStore store = new MemoryStore();
  private final Leader leader;
  private long wakeAt = Long.MAX_VALUE;

  /** {@code outside} gets the effects that are not for the worker. */
  LabNode(
      int shard,
      Setup setup,
      Catalog catalog,
      CallGate gate,
      SharedReads sharedReads,
      Agenda agenda,
      LabTools tools,
      Consumer<Effect> outside) {
    this.agenda = agenda;
    this.tools = tools;
    this.outside = outside;
    var predictor = new TablePredictor(TablePredictor.DEFAULT_MAX_BYTES);
    planner = new Speculator(catalog, predictor, setup.tactics());
    var node =
        new NodePorts(
            catalog, new LoneWorker(agenda::now), (_, _) -> null, gate, planner, this::post);
    leader =
        new Leader(
            new ShardTerm(shard, setup.coordinators(), 1),
            store,
            node.sharingThrough(sharedReads),
            agenda.now());
    post(new Event.TimePassed());
  }

  void post(Event event) {
    agenda.after(0, () -> handle(event));
  }

  private void handle(Event event) {
    for (Effect effect : leader.on(event, agenda.now())) {
      if (effect instanceof Effect.Send send) {
        work(send.message());
      } else {
        outside.accept(effect);
      }
    }
    if (leader.urgency() != Urgency.NONE) {
      Batch batch = leader.cut();
      agenda.after(COMMIT_MILLIS, () -> commit(batch));
    }
    long next = leader.nextWakeAt();
    if (next < wakeAt) {
      wakeAt = next;
      agenda.after(next - agenda.now(), () -> wake(next));
    }
  }

  private void commit(Batch batch) {
    store.apply(batch);
    handle(new Event.Committed());
  }

  private void wake(long dueAt) {
    if (dueAt == wakeAt) {
      wakeAt = Long.MAX_VALUE;
      handle(new Event.TimePassed());
    }
  }

  private void work(ToWorker message) {
    long sentAt = agenda.now();
    switch (message) {
      case ToWorker.Read(var call, _, _) ->
          tools.call(
              call,
              outcome ->
                  report(new FromWorker.ReadEnded(call.id(), outcome, agenda.now() - sentAt)));
      case ToWorker.Release(var call, var write, _) ->
          tools.call(
              call,
              outcome ->
                  report(
                      new FromWorker.WriteEnded(call.id(), write, outcome, agenda.now() - sentAt)));
      case ToWorker.Inquire inquiry ->
          report(new FromWorker.WriteOpen(inquiry.call(), inquiry.write()));
      case ToWorker.Adopt(int shard, long term, _) ->
          report(new FromWorker.Holding(shard, term, List.of()));
      case ToWorker.Forget _,
          ToWorker.Renew _,
          ToWorker.Acknowledge _,
          ToWorker.Warm _,
          ToWorker.Staging _ -> {}
    }
  }

  private void report(FromWorker message) {
    post(new Event.Reported(LoneWorker.ID, message));
  }
}
