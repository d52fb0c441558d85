package dev.forkline.cli.access;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Cluster;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "grant",
    description = "List, set or revoke the roles of groups whose people sign in.",
    subcommands = {GrantCommand.ListAll.class, GrantCommand.Give.class, GrantCommand.Revoke.class})
public final class GrantCommand {
  private GrantCommand() {}

  @Command(name = "list", description = "List grants.")
  static final class ListAll extends ScopedCommand {
    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      JsonNode answer = cluster.sendForAll(scoped("grants"), "grants");
      var fields =
          new ArrayList<>(List.of("group", "role", "namespace", "created_by", "created_at"));
      if (answer.findValue("restored") != null) {
        fields.add("restored");
      }
      return showList(answer, "grants", fields.toArray(String[]::new));
    }
  }

  @Command(name = "set", description = "Give a group a role, in place of any that it has there.")
  static final class Give extends ScopedCommand {
    @Parameters(paramLabel = "GROUP", description = "As the issuer's JWTs name it.")
    String group;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "read, run, approve, admin, deploy or signal, as for a token.")
    String role;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      return show(
          cluster.send(scoped("grants", group).put(object().put("role", role))),
          () -> terminal.line("Group %s has the role %s.".formatted(group, role)));
    }
  }

  @Command(name = "revoke", description = "Take a group's role back on every node.")
  static final class Revoke extends ScopedCommand {
    @Parameters(paramLabel = "GROUP", description = "The group's name.")
    String group;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      return show(
          cluster.send(scoped("grants", group).delete()),
          () -> terminal.line("Revoked the grant to " + group + "."));
    }
  }
}
