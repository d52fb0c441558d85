package dev.forkline.cli.access;

import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "namespace",
    description = "List or create namespaces.",
    subcommands = {NamespacesCommand.ListAll.class, NamespacesCommand.Create.class})
public final class NamespacesCommand {
  private NamespacesCommand() {}

  @Command(name = "list", description = "List the namespaces that the token may read.")
  static final class ListAll extends ClientCommand {
    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      return showList(
          cluster.send(Request.to("namespaces")), "namespaces", "name", "tools", "runbooks");
    }
  }

  @Command(name = "create", description = "Create a namespace, unless it exists.")
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The new namespace.")
    String name;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      return show(
          cluster.send(Request.to("namespaces", name).put(object())),
          () -> terminal.line("Namespace " + name + " is ready."));
    }
  }
}
