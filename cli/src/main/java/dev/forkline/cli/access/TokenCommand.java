package dev.forkline.cli.access;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "List, create or revoke tokens, and decide on a backup's.",
    subcommands = {
      TokenCommand.ListAll.class,
      TokenCommand.Create.class,
      TokenCommand.Revoke.class,
      TokenCommand.Keep.class,
      TokenCommand.Drop.class
    })
public final class TokenCommand {
  private TokenCommand() {}

  @Command(name = "list", description = "List tokens, without their secrets.")
  static final class ListAll extends ScopedCommand {
    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      JsonNode answer = cluster.sendForAll(scoped("tokens"), "tokens");
      var fields =
          new ArrayList<>(List.of("name", "role", "namespace", "created_by", "created_at"));
      Stream.of("expires_at", "restored")
          .filter(it -> answer.findValue(it) != null)
          .forEach(fields::add);
      return showList(answer, "tokens", fields.toArray(String[]::new));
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
        description =
            "read, run, approve or admin, each of which includes those before it. Or deploy, which reads and changes definitions. Or signal, which only sends signals. Or worker, with --cluster.")
    String role;

    @Option(
        names = "--expires",
        paramLabel = "DURATION",
        description = "Revoke it after this long, such as 30d.")
    @Nullable String expires;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      var body = object().put("name", name).put("role", role);
      JsonNode made =
          cluster.send(
              scoped("tokens").post(expires == null ? body : body.put("expires", expires)));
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

  /** A decision on all the tokens that a restore has brought back. */
  private abstract static class OnRestored extends ClientCommand {
    @SuppressWarnings("UnusedVariable") // Taken, since the other token commands need it.
    @Option(names = "--cluster", description = "Implied: it covers every namespace.")
    boolean wholeCluster;

    final int decide(Cluster cluster, String decision, String done) throws InterruptedException {
      JsonNode answer = cluster.send(Request.to("restored-tokens", decision).post(object()));
      int count = answer.path("tokens").asInt();
      return show(
          answer,
          () ->
              terminal.line(
                  count == 0
                      ? "No token of a backup awaits a decision."
                      : "%s the backup's tokens, %d in all.".formatted(done, count)));
    }
  }

  @Command(
      name = "keep",
      description = {
        "After a restore, let the backup's tokens and grants work again.",
        "First revoke those that were revoked after the backup."
      })
  static final class Keep extends OnRestored {
    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      return decide(cluster, "keep", "Kept");
    }
  }

  @Command(
      name = "drop",
      description = "After a restore, revoke all the backup's tokens and grants.")
  static final class Drop extends OnRestored {
    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      return decide(cluster, "drop", "Revoked");
    }
  }
}
