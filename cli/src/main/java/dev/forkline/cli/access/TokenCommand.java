package dev.forkline.cli.access;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "List, create or revoke tokens.",
    subcommands = {
      TokenCommand.ListAll.class,
      TokenCommand.Create.class,
      TokenCommand.Revoke.class
    })
public final class TokenCommand {
  private TokenCommand() {}

  @Command(name = "list", description = "List tokens, without their secrets.")
  static final class ListAll extends ScopedCommand {
    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      return showList(
          cluster.sendForAll(scoped("tokens"), "tokens"),
          "tokens",
          "name",
          "role",
          "namespace",
          "created_by",
          "created_at");
    }
  }

  @Command(name = "create", description = "Print a new token. It is never shown again.")
  static final class Create extends ScopedCommand {
    @Parameters(paramLabel = "NAME", description = "Who holds it. The audit trail shows this.")
    String name;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "read, run, approve or admin. Each includes those before it.")
    String role;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      JsonNode made =
          cluster.send(scoped("tokens").post(object().put("name", name).put("role", role)));
      return show(made, () -> terminal.line(made.path("token").asText()));
    }
  }

  @Command(name = "revoke", description = "Revoke a token on every node.")
  static final class Revoke extends ScopedCommand {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    String name;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      return show(
          cluster.send(scoped("tokens", name).delete()),
          () -> terminal.line("Revoked " + name + "."));
    }
  }
}
