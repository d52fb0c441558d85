package dev.forkline.cli.access;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.cli.terminal.PoolRows;
import dev.forkline.client.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "pool",
    description = "List, create or delete pools, whose workers run inside a customer's network.",
    subcommands = {PoolCommand.ListAll.class, PoolCommand.Create.class, PoolCommand.Delete.class})
public final class PoolCommand {
  private PoolCommand() {}

  @Command(name = "list", description = "List the namespace's pools, with their workers.")
  static final class ListAll extends NamespaceCommand {
    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      JsonNode answer = cluster.sendForAll(route("pools"), "pools");
      return show(
          answer,
          () -> terminal.table(PoolRows.of(answer.path("pools")), "name", "created_by", "workers"));
    }
  }

  @Command(name = "create", description = "Make a pool, and print its workers' token, this once.")
  static final class Create extends NamespaceCommand {
    @Parameters(paramLabel = "NAME", description = "What tools name under pool.")
    String name;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      JsonNode made = cluster.send(route("pools", name).put(object()));
      return show(made, () -> terminal.line(made.path("token").asText()));
    }
  }

  @Command(name = "delete", description = "Delete a pool, and revoke its token. Its tools stay.")
  static final class Delete extends NamespaceCommand {
    @Parameters(paramLabel = "NAME", description = "The pool's name.")
    String name;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      return show(
          cluster.send(route("pools", name).delete()),
          () -> terminal.line("Deleted pool " + name + "."));
    }
  }
}
