package dev.forkline.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.client.Cluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that talks to a cluster. */
@Command(sortOptions = false, abbreviateSynopsis = true)
public abstract class ClientCommand implements Callable<Integer> {
  @Option(
      names = "--json",
      order = 90,
      description = "Print the API's answer as JSON, on one line.")
  protected boolean json;

  @Mixin protected Terminal terminal;

  @ArgGroup(validate = false, heading = "%nConnection:%n")
  protected ConnectionOptions connection = new ConnectionOptions();

  /** Returns an {@link Exit} code. */
  protected abstract int run(Cluster cluster) throws IOException, InterruptedException;

  /** A command that can also work without a cluster overrides this. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = connection.open()) {
      return run(cluster);
    }
  }

  /** Prints an answer as JSON if that was asked for, and otherwise for a person. */
  protected final int show(JsonNode answer, Runnable forPerson) {
    if (json) {
      terminal.json(answer.isMissingNode() ? object() : answer);
    } else {
      forPerson.run();
    }
    return Exit.OK;
  }

  /** Prints the answer's list of this name, with a column for each of these fields. */
  protected final int showList(JsonNode answer, String list, String... fields) {
    return show(answer, () -> terminal.table(answer.path(list), fields));
  }

  protected static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }
}
