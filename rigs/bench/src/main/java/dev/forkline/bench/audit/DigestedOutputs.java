package dev.forkline.bench.audit;

import dev.forkline.bench.cluster.WorkflowState;
import dev.forkline.bench.oracle.Circumstances;
import dev.forkline.bench.oracle.Oracle;
import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.Workload;
import dev.forkline.bench.workload.World;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Puts outputs back in place of their digests. Each is the reply, of those that the tool gave to
 * the serial run's call, which has that digest. If none has, the step has no output, and so fails
 * its audit.
 */
public final class DigestedOutputs {
  private static final int DIGEST_BYTES = 16;

  private DigestedOutputs() {}

  /** Whether each output is one whole reply, which the seed and the tool's record decide. */
  public static boolean suit(Workload workload) {
    return workload.changes() == 0
        && workload.bursts() == null
        && workload.tools().values().stream().allMatch(tool -> tool.envelope() == null)
        && workload.runbooks().stream()
            .flatMap(runbook -> runbook.entries().stream())
            .allMatch(step -> step.forEach() == null);
  }

  static WorkflowState fillIn(
      Oracle oracle, Arrival arrival, WorkflowState state, List<CallRecord> calls) {
    if (state.steps().stream().allMatch(entry -> entry.outputDigest() == null)) {
      return state;
    }
    var turns =
        oracle.run(arrival, new Circumstances(state.pinnedAt(), Map.of(), Map.of())).turns();
    var steps = new ArrayList<>(state.steps());
    for (int i = 0; i < Math.min(turns.size(), steps.size()); i++) {
      var entry = steps.get(i);
      for (var step :
          turns.get(i).calls().isEmpty() ? List.<SerialRun.Step>of() : turns.get(i).shown()) {
        steps.set(i, entry.withOutput(reply(oracle.world(), step, entry.outputDigest(), calls)));
      }
    }
    return state.withSteps(steps);
  }

  private static @Nullable Object reply(
      World world, SerialRun.Step step, @Nullable String digest, List<CallRecord> calls) {
    long argsHash = Draw.hash(step.call().args());
    for (var call : calls) {
      if (call.argsHash() == argsHash
          && call.tool().equals(step.call().tool())
          && of(world.body(step.call(), step.answer(), call.requestId(), null).bytes())
              .equals(digest)) {
        return world.reply(step.call(), step.answer(), call.requestId(), null);
      }
    }
    return null;
  }

  /** As the API gives it. */
  public static String of(byte[] json) {
    try {
      var sum = MessageDigest.getInstance("SHA-256").digest(json);
      return HexFormat.of().formatHex(sum, 0, DIGEST_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }
}
