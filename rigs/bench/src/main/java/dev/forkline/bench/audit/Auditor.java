package dev.forkline.bench.audit;

import dev.forkline.bench.cluster.WorkflowState;
import dev.forkline.bench.oracle.Circumstances;
import dev.forkline.bench.oracle.Oracle;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.StepSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Audits the workflows of one namespace, and the keys that they share. */
public final class Auditor {
  private static final double SLACK_SECONDS = 1;

  private final Oracle oracle;
  private final StampRules stampRules;
  private final @Nullable String sharedTool;
  private final Map<String, Sending> sendingsByKey = new ConcurrentHashMap<>();
  private final Set<String> keysWithSender = ConcurrentHashMap.newKeySet();

  /** What a workflow says about a shared write. All who share its key must say the same. */
  private record Sending(Call call, String requestId) {}

  public Auditor(Oracle oracle, double timeScale) {
    this(oracle, timeScale, SLACK_SECONDS);
  }

  /** {@code slackSeconds} is how long a reply may take from its tool to the cluster. */
  public Auditor(Oracle oracle, double timeScale, double slackSeconds) {
    stampRules = new StampRules(oracle.world(), timeScale, slackSeconds);
    this.oracle = oracle;
    var bursts = oracle.world().workload().bursts();
    sharedTool = bursts == null ? null : bursts.shared();
  }

  /** {@code due} is when the workflow was scheduled to arrive. */
  public Verdict audit(Arrival arrival, long due, WorkflowState shown, List<CallRecord> calls) {
    var state = DigestedOutputs.fillIn(oracle, arrival, shown, calls);
    var sendings = sendings(arrival, state);
    var byOthers = new HashMap<String, Call>();
    sendings.forEach(
        (step, sending) -> {
          if (!sending.call().workflow().equals(arrival.id())) {
            byOthers.put(step, sending.call());
          }
        });
    var outputs = new HashMap<String, Object>();
    state.steps().forEach(entry -> outputs.compute(entry.id(), (_, _) -> entry.output()));
    var expected = oracle.run(arrival, new Circumstances(state.pinnedAt(), byOthers, outputs));
    var audit =
        new Audit(oracle.world().workload(), stampRules.timeScale(), arrival, due, expected, calls);
    stampRules.check(expected, due - preparedAhead(state)).forEach(audit::report);
    sendings.forEach(
        (step, sending) -> {
          var key = arrival.group() + "/" + step;
          if (!sendingsByKey.computeIfAbsent(key, _ -> sending).equals(sending)) {
            audit.report(step, "the key " + key + " stands for two different writes");
          }
          if (!byOthers.containsKey(step)) {
            keysWithSender.add(key);
          }
        });
    return audit.check(state);
  }

  /**
   * Once the audits are over: shared replies that no workflow got from the tool, each with the
   * workflow that was said to have sent it.
   */
  public Map<String, String> keysWithoutSender() {
    var senders = new TreeMap<String, String>();
    sendingsByKey.forEach((key, sending) -> senders.put(key, sending.call().workflow()));
    senders.keySet().removeAll(keysWithSender);
    return senders;
  }

  private long preparedAhead(WorkflowState state) {
    var prepares = oracle.world().workload().prepares();
    return prepares == null || state.preparedAt() == null
        ? 0
        : Micros.of(prepares.ahead() * stampRules.timeScale());
  }

  private Map<String, Sending> sendings(Arrival arrival, WorkflowState state) {
    var sendings = new HashMap<String, Sending>();
    var steps = sharedTool == null ? List.<StepSpec>of() : arrival.runbook().entries();
    for (int i = 0; i < Math.min(steps.size(), state.steps().size()); i++) {
      var entry = state.steps().get(i);
      var tool = steps.get(i).tool();
      if (tool != null
          && tool.equals(sharedTool)
          && entry.status().equals("completed")
          && entry.args() != null) {
        var sender = entry.sharedFrom() == null ? arrival.id() : entry.sharedFrom();
        sendings.put(
            entry.id(),
            new Sending(new Call(sender, tool, Documents.object(entry.args())), entry.requestId()));
      }
    }
    return sendings;
  }
}
