package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.state.Write;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Settle;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.List;
import java.util.Objects;

/** A check looks for a write for its whole time, and completes only one that it has found. */
record SettleRules(World world, History history) {
  void checkSent(Exchange check) {
    require(!check.call.speculative(), "a check is never guessed", check);
    require(
        history.dossier(check.call.workflow()).writes.stream()
            .anyMatch(
                deed -> deed.order.id().step().equals(check.call.step()) && hasHadKey(check, deed)),
        "a check is for a write of its own workflow and step",
        check);
  }

  /** The effects so far of the write that this check asks about. */
  List<Json> effectsSoughtBy(Exchange check) {
    return history.dossier(check.call.workflow()).writes.stream()
        .filter(deed -> keySought(check).equals(asStored(deed.latest.idempotencyKey())))
        .flatMap(deed -> deed.sent.stream())
        .map(attempt -> attempt.body)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * A paused worker can ask after the write has turned out unsent, and has got a new key. And such
   * a write can be given up before any attempt has had that key.
   */
  private static boolean hasHadKey(Exchange check, Deed deed) {
    return seeks(check, deed.latest)
        || deed.orders.values().stream().anyMatch(order -> seeks(check, order));
  }

  private static boolean seeks(Exchange check, Write.Order order) {
    String key = order.idempotencyKey();
    return List.of(key, quoted(key)).contains(keySought(check));
  }

  private static String keySought(Exchange check) {
    return check.call.args().tree().path("key").asText();
  }

  /** The tool keeps some headers as they came. */
  private static String asStored(String key) {
    return key.hashCode() % 3 == 0 ? quoted(key) : key;
  }

  private static String quoted(String key) {
    return '"' + key + '"';
  }

  void logged(Deed deed, Write.State state) {
    Settle settle = Tool.of(deed.latest.tool()).settle();
    if (state.stage() instanceof Write.Stage.Applied applied && applied.settledBy() != null) {
      require(
          deed.sent.stream().anyMatch(attempt -> applied.output().equals(attempt.body)),
          "a check completes only a write that it has found",
          deed);
      world.reachedIf(true, Race.CHECK_FINDS_WRITE);
    } else if (state.stage() instanceof Write.Stage.InDoubt
        && settle != null
        && !world.mix().has(Fault.RESTORE)
        && !world.mix().has(Fault.WORKFLOW_BUG)) {
      require(
          world.now() + world.maxSkewMillis() >= state.firstAt() + settle.forMillis(),
          "a write with a check is in doubt only once its time is over",
          deed);
    }
  }
}
