package dev.forkline.bench.audit;

import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.Stamp;
import dev.forkline.bench.workload.World;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether a workflow may use the replies to its reads, whoever asked for them.
 *
 * @param timeScale real seconds for each second of the workload
 * @param slackSeconds how long a reply may take from its tool to the cluster
 */
public record StampRules(World world, double timeScale, double slackSeconds) {
  private static final double FRESH_FOR_SECONDS = 60;

  /** How far the load generator's clock may be from the tools'. */
  private static final long CLOCK_SLACK_MICROS = 20_000;

  /**
   * What is wrong with the replies that have a stamp.
   *
   * @param wantedFrom when the workflow was submitted or prepared, on the tools' clock
   */
  public List<String> check(SerialRun run, long wantedFrom) {
    var problems = new ArrayList<String>();
    var earlier = new ArrayList<Reply>();
    for (var step : run.calls()) {
      var stamp = Stamp.in(step.reply());
      if (stamp != null) {
        var problem =
            step.tool().writes() ? null : problem(step.call(), stamp, earlier, wantedFrom);
        if (problem != null) {
          problems.add("step " + step.id() + ": " + problem);
        }
        earlier.add(new Reply(step, stamp));
      }
    }
    return problems;
  }

  private record Reply(SerialRun.Step step, Stamp stamp) {}

  private @Nullable String problem(Call wanted, Stamp stamp, List<Reply> earlier, long wantedFrom) {
    var made = new Call(stamp.by(), wanted.tool(), wanted.args());
    if (!world.stamp(made, stamp.asked(), stamp.answered(), stamp.moment()).equals(stamp)) {
      return "the tool never gave this reply for these arguments";
    }
    var shareFor = world.workload().shareFor(wanted.tool());
    if (shareFor == null && !made.equals(wanted)) {
      return "it has another workflow's reply, and its tool has no share_for";
    }
    if (world.workload().shareFresh() && wantedFrom - stamp.asked() > CLOCK_SLACK_MICROS) {
      return "it was asked before the workflow began";
    }
    double reach = shareFor == null ? 0 : shareFor * timeScale;
    if (wantedFrom - stamp.answered() > Micros.of(reach + slackSeconds)) {
      return "its reply was given too long before the workflow began";
    }
    for (var before : earlier) {
      long ahead = before.stamp().answered() - stamp.asked();
      if (ahead > 0 && before.step().tool().holdsBack(wanted.tool())) {
        return "it was asked before step " + before.step().id() + " was answered";
      } else if (ahead > Micros.of(FRESH_FOR_SECONDS + slackSeconds)) {
        return "it was asked more than fresh_for before its turn";
      }
    }
    return null;
  }
}
