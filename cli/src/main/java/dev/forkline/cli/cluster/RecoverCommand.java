package dev.forkline.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description = {
      "Let shards that wait for a lost replica go on without it.",
      "If the missing node can be started, start it instead.",
      "Nothing is lost if the running nodes only crashed or lost power. If one has an old, empty or damaged disk, the steps that it shared with the missing node alone are lost.",
      "Unless each node can show that its disk is current, which it cannot after a power cut, the cluster goes on as if restored from a backup: writes are held, and tokens wait for `token keep`."
    })
public final class RecoverCommand extends ClientCommand {
  @Option(names = "--accept-loss", required = true, description = "Say that you accept this.")
  boolean acceptLoss;

  @Option(
      names = "--disks-intact",
      description =
          "Say that no running node's disk is an old copy, so that only a loss that shows counts. If you are wrong, a write can repeat.")
  boolean disksIntact;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    var body = object().put("accept_loss", acceptLoss);
    JsonNode result =
        cluster.send(
            Request.to("cluster", "go-on")
                .post(disksIntact ? body.put("disks_intact", true) : body)
                .heldFor(Duration.ofMinutes(1)));
    JsonNode groups = result.path("groups");
    show(
        result,
        () -> {
          groups.forEachEntry(
              (group, outcome) -> terminal.line("Group " + group + ": " + outcome.asText()));
          if (groups.isEmpty()) {
            terminal.line("No shard was waiting.");
          }
          StatusCommand.restoreNote(result).ifPresent(terminal::line);
        });
    boolean all = groups.valueStream().map(JsonNode::asText).allMatch("resumed"::equals);
    return all ? Exit.OK : Exit.REFUSED;
  }
}
