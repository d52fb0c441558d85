package dev.forkline.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.client.Cluster;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "guessing",
    description = {
      "Switch guessing off or on, or set its budget. Alone, list the settings.",
      "The strictest setting of all the levels applies."
    },
    footer = "%nExample: forkline guessing off tool logs")
public final class GuessingCommand extends ControlCommand {
  enum Setting {
    ON,
    OFF,
    RESET
  }

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "SETTING",
      description = "on, off, or reset to remove the level's setting.")
  @Nullable Setting setting;

  @Parameters(index = "1..2", arity = "0..2", paramLabel = "LEVEL", description = LEVELS)
  List<String> level = List.of();

  @Option(
      names = "--budget",
      paramLabel = "RATIO",
      description = "With on: wasted calls allowed for each confirmed call.")
  @Nullable Double budget;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    if (budget != null && setting != Setting.ON) {
      throw terminal.misuse("--budget goes with `guessing on LEVEL`.");
    }
    ObjectNode rule = budget == null ? object() : object().put("budget", budget);
    JsonNode controls =
        switch (setting) {
          case null -> listControls(cluster);
          case ON, OFF ->
              cluster.send(
                  control("guessing", level).put(rule.put("enabled", setting == Setting.ON)));
          case RESET -> cluster.send(control("guessing", level).delete());
        };
    return showList(
        controls, "guessing", "level", "namespace", "name", "enabled", "budget", "by", "at");
  }
}
