package dev.forkline.coordinator.admission;

import dev.forkline.core.port.Admission.Luxury;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;

/**
 * A door in front of a model of a node. A workflow has ten steps of 300 ms, and each step also
 * waits for the node's delay, which rises steeply as the node fills.
 */
final class ModelNode {
  /** Workflows a second that fill the node, if they do not guess. */
  static final double CAPACITY = 300;

  private static final int STEP_MILLIS = 300;
  private static final int STEPS = 10;
  private static final int TICK_MILLIS = 20;
  private static final double COST_OF_GUESSING = 1.5;

  /** One stream of submissions, and what has become of them since the last {@link #run}. */
  static final class Flow {
    final String namespace;
    final Priority priority;
    double rate;
    double cost = 1;
    int refused;
    int ended;
    int guessed;
    private double due;
    private long millis;

    Flow(String namespace, Priority priority, double rate) {
      this.namespace = namespace;
      this.priority = priority;
      this.rate = rate;
    }

    double slowdown() {
      return (double) millis / ended / (STEPS * STEP_MILLIS);
    }
  }

  private static final class Workflow {
    final Flow flow;
    final Submission submission;
    double steps;
    boolean guesses;

    Workflow(Flow flow, Submission submission) {
      this.flow = flow;
      this.submission = submission;
    }
  }

  long now;
  double delayMillis;
  final AdmissionController admission =
      new AdmissionController(
          () -> now, new QuotaKeeper(_ -> {}, _ -> {}, () -> 1, () -> 0, _ -> null));
  private final List<Flow> flows = new ArrayList<>();
  private final List<Workflow> live = new ArrayList<>();
  private int names;

  Flow flow(String namespace, Priority priority, double rate) {
    flows.add(new Flow(namespace, priority, rate));
    return flows.getLast();
  }

  Submission submission(String namespace, Priority priority) {
    String name = "w" + names++;
    return new Submission(
        new WorkflowKey(namespace, name),
        name,
        "r",
        "p",
        Json.NULL,
        Mode.SPECULATIVE,
        false,
        now,
        "root",
        null,
        null,
        0,
        priority.recorded(),
        null,
        null,
        null,
        null,
        null);
  }

  void run(int seconds) {
    for (Flow flow : flows) {
      flow.refused = 0;
      flow.ended = 0;
      flow.guessed = 0;
      flow.millis = 0;
    }
    for (long until = now + seconds * 1000L; now < until; now += TICK_MILLIS) {
      flows.forEach(this::submit);
      work();
      if (now % Gauges.EVERY_MILLIS == 0) {
        admission.read(
            new Load(0.1, Long.MAX_VALUE, (long) (2 * delayMillis), 0, 0, 0, live.size(), 1),
            false);
      }
    }
  }

  private void submit(Flow flow) {
    for (flow.due += flow.rate * TICK_MILLIS / 1000; flow.due >= 1; flow.due--) {
      if (admission.refusal(flow.namespace, flow.priority) == null) {
        admission.live(flow.namespace, 1);
        live.add(new Workflow(flow, submission(flow.namespace, flow.priority)));
      } else {
        flow.refused++;
      }
    }
  }

  private void work() {
    double progress = TICK_MILLIS / (STEP_MILLIS + delayMillis);
    double demand = 0;
    for (Workflow workflow : live) {
      workflow.guesses = admission.luxury(workflow.submission) == Luxury.GUESSES;
      double cost = workflow.flow.cost * (workflow.guesses ? COST_OF_GUESSING : 1);
      demand += cost;
      workflow.steps += progress;
      admission.used(workflow.flow.namespace, (long) (cost * progress * 100_000), 0);
    }
    // The delay d at which a queue's law, d = 2 / (1 - busy), agrees with the pace that d allows.
    double b = STEP_MILLIS - 2 - 1000 * demand / (STEPS * CAPACITY);
    delayMillis = (Math.sqrt(b * b + 8 * STEP_MILLIS) - b) / 2;
    live.removeIf(this::ends);
  }

  private boolean ends(Workflow workflow) {
    if (workflow.steps < STEPS) {
      return false;
    }
    Flow flow = workflow.flow;
    admission.live(flow.namespace, -1);
    admission.called(flow.namespace, STEP_MILLIS);
    flow.ended++;
    flow.guessed += workflow.guesses ? 1 : 0;
    flow.millis += now - workflow.submission.startedAt();
    return true;
  }
}
