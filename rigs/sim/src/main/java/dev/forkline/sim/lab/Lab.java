package dev.forkline.sim.lab;

import static java.util.Objects.requireNonNull;

import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Arrivals;
import dev.forkline.bench.workload.World;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Event;
import dev.forkline.core.sharing.SharedReads;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.sim.world.Agenda;
import dev.forkline.sim.world.VirtualCourier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** One run of a workload, from an empty predictor. The same setup gives the same samples. */
public final class Lab {
  private static final long GOSSIP_EVERY_MILLIS = 250;

  private final Setup setup;
  private final Agenda agenda = new Agenda();
  private final Congestion congestion;
  private final LabAudit audit;
  private final LabTools tools;
  private final List<LabNode> nodes = new ArrayList<>();
  private final Iterator<Arrival> arrivals;
  private final Map<String, Arrival> live = new HashMap<>();
  private final List<Sample> samples = new ArrayList<>();
  private int awaited;

  private Lab(Setup setup, Congestion congestion) {
    this.setup = setup;
    this.congestion = congestion;
    var world = World.unpadded(setup.workload(), setup.seed());
    audit = new LabAudit(world);
    tools = new LabTools(setup, world, agenda, congestion);
    var catalog = new LabCatalog(setup);
    var guards = new ArrayList<LabGuard>();
    var couriers = new ArrayList<VirtualCourier>();
    for (int shard = 0; shard < setup.coordinators(); shard++) {
      guards.add(new LabGuard(shard, guards, catalog, agenda, congestion));
      var links = new LabLinks(shard, couriers, agenda);
      couriers.add(
          new VirtualCourier(
              Integer.toString(shard), shard + 1, SharedReads.MAX_KEPT_BYTES, links));
      nodes.add(
          new LabNode(
              shard,
              setup,
              catalog,
              guards.getLast(),
              couriers.getLast().sharedReads,
              agenda,
              tools,
              this::onEffect));
    }
    arrivals = new Arrivals(setup.workload(), setup.seed(), "w").schedule(setup.rate()).iterator();
  }

  /** Returns a sample for each workflow that arrived after the warm-up. */
  public static List<Sample> run(Setup setup) {
    return run(setup, new Congestion());
  }

  static List<Sample> run(Setup setup, Congestion congestion) {
    var lab = new Lab(setup, congestion);
    lab.scheduleArrival();
    var preparer = new LabPreparer(setup, lab.agenda, lab::prepare);
    preparer.start();
    if (setup.gossip() && setup.coordinators() > 1) {
      lab.gossip();
    }
    while (lab.awaited > 0) {
      if (!lab.agenda.step()) {
        throw new IllegalStateException(lab.awaited + " workflows never ended");
      }
    }
    return preparer.withFalseAlarms(lab.samples, lab.tools);
  }

  private void scheduleArrival() {
    if (arrivals.hasNext()) {
      Arrival arrival = arrivals.next();
      awaited++;
      agenda.after(millis(arrival) - agenda.now(), () -> submit(arrival));
    }
  }

  private static long millis(Arrival arrival) {
    return Agenda.START + Math.round(arrival.seconds() * 1_000);
  }

  private void submit(Arrival arrival) {
    var key = new WorkflowKey(namespace(arrival), arrival.id());
    var input = LabCatalog.json(arrival.input());
    var request =
        new Request.Submit(key, arrival.runbook().name(), input, setup.mode(), false, "lab", null)
            .withPriority(arrival.high() ? Priority.HIGH : Priority.NORMAL);
    live.put(arrival.id(), arrival);
    nodes.get(key.shard(nodes.size())).post(new Event.Asked(arrival.index(), request));
    scheduleArrival();
  }

  private void prepare(Arrival alert) {
    var key = new WorkflowKey(namespace(alert), alert.id());
    var input = LabCatalog.json(alert.input());
    var request =
        new Request.Prepare(key, alert.runbook().name(), input, setup.mode(), Map.of(), 0);
    nodes.get(key.shard(nodes.size())).post(new Event.Asked(-1, request));
  }

  private String namespace(Arrival arrival) {
    var server = setup.workload().server();
    if (server != null) {
      return "team-" + arrival.index() % server.namespaces();
    }
    // Each trial of a learning workload starts from nothing, in a namespace of its own.
    return setup.workload().learning() == null ? "default" : arrival.service();
  }

  private void gossip() {
    for (LabNode from : nodes) {
      from.planner.shareGossipAmong(setup.coordinators());
      byte[] news = from.planner.gossip();
      for (LabNode to : nodes) {
        if (news != null && !to.equals(from)) {
          to.planner.absorb(news, agenda.now());
        }
      }
    }
    if (awaited > 0) {
      agenda.after(GOSSIP_EVERY_MILLIS, this::gossip);
    }
  }

  private void onEffect(Effect effect) {
    if (effect instanceof Effect.Tell(int shard, var message)) {
      nodes.get(shard).post(new Event.Told(message));
    } else if (effect instanceof Effect.Consult(int shard, var message)) {
      nodes.get(shard).post(new Event.Consulted(message));
    } else if (effect
        instanceof Effect.Observe(var workflow, Effect.Observation.StepCommitted(var step, _, _))) {
      audit.onCommitted(workflow.key().id(), step);
    } else if (effect instanceof Effect.Observe(var workflow, Effect.Observation.Entered(var phase))
        && (phase instanceof Phase.Ended || phase instanceof Phase.Doubting)) {
      finish(requireNonNull(live.remove(workflow.key().id())), workflow, phase);
    }
  }

  private void finish(Arrival arrival, Submission workflow, Phase phase) {
    awaited--;
    List<CallRecord> calls = tools.recordOf(arrival.id());
    Usage used = tools.takeUsage(arrival.id());
    if (!(phase instanceof Phase.Ended ended) || ended.status() != Status.COMPLETED) {
      if (setup.workload().server() == null) {
        throw new IllegalStateException(arrival.id() + " did not complete: " + phase);
      }
      congestion.failed += phase instanceof Phase.Ended ? 1 : 0;
      congestion.doubts += phase instanceof Phase.Doubting ? 1 : 0;
      return;
    }
    SerialRun serial = audit.check(arrival, millis(arrival), workflow, ended.output(), calls);
    if (arrival.seconds() < setup.workload().warmup()) {
      return;
    }
    double waited = (agenda.now() - millis(arrival)) / 1e3;
    samples.add(
        new Sample(
            arrival.seconds(),
            waited,
            serial.seconds(),
            serial.ceilingSeconds(),
            used,
            new Usage(serial.calls().size(), 0, serial.toolSeconds()),
            arrival.high()));
  }
}
