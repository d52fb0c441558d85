package dev.forkline.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.transport.config.CommandConfig;
import dev.forkline.worker.call.CommandOrder;
import dev.forkline.worker.call.Verdicts;
import dev.forkline.worker.command.Commands;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.Sending;
import dev.forkline.worker.secret.Secrets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class CommandOutputTest {
  private static final Json TOOL =
      Json.parse(
          """
          {"kind": "tool", "name": "t", "effect": "read", "pool": "p", "command": "c"}""");

  @ParameterizedTest
  @ValueSource(strings = {"", "sleep 5 &"})
  void aPartIsNotTakenForTheWholeWhileTheRestWaitsForRoom(String child, @TempDir Path directory)
      throws Exception {
    String script = "printf '{}%32000s'; sleep 0.3; printf '%9000s{}'; " + child;
    var command =
        new CommandConfig(
            false, List.of("sh", "-c", script), directory, Set.of(), null, Map.of(), 1);
    var line = callOf(TOOL).line();
    var budget = new ByteBudget(1 << 20);
    ByteBudget.Reservation others = budget.portion(line);
    assertThat(others.growTo(1 << 20, () -> {})).isTrue();
    var room = new ReplyRoom(budget.portion(line), () -> 0, () -> 0, _ -> {});
    var ended = new CompletableFuture<Outcome>();

    try (var commands = new Commands(Map.of("c", command), System.getenv(), "a-token", () -> 0)) {
      commands.run(order(TOOL, directory, room, 1, ended), () -> 1);
      Rig.until(() -> !budget.namespacesWaiting().isEmpty());
      CompletableFuture.delayedExecutor(1_500, MILLISECONDS).execute(others::close);

      assertThat(ended.get()).asString().contains("broken JSON");
    }
  }

  static CommandOrder order(
      Json tool, Path secrets, ReplyRoom room, long sendBy, CompletableFuture<Outcome> ended) {
    ToolCall call = callOf(tool);
    var verdicts =
        new Verdicts(
            Tool.of(tool),
            Dialect.SORTING,
            call.args(),
            false,
            Secrets.ofPool(secrets).keyring("default"));
    return new CommandOrder(call, verdicts, room, new Sending(null), sendBy, ended::complete);
  }

  private static ToolCall callOf(Json tool) {
    return new ToolCall(
        new CallId(0, 1, 1),
        StandInLeader.WORKFLOW,
        "a",
        tool,
        Json.parse("{}"),
        false,
        null,
        null);
  }
}
