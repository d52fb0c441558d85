package dev.forkline.cli.access;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "namespace",
    description = "List or create namespaces, or limit the hosts that one may call.",
    subcommands = {
      NamespacesCommand.ListAll.class,
      NamespacesCommand.Create.class,
      NamespacesCommand.LimitHosts.class
    })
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

  @Command(name = "hosts", description = "Show or set the hosts that a namespace's tools may call.")
  static final class LimitHosts extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The namespace.")
    String name;

    @Option(
        names = "--allow",
        split = ",",
        paramLabel = "HOST",
        description =
            "Replaces the list: names, *.domains, addresses or CIDR blocks, each with an optional port. * allows all.")
    @Nullable List<String> allow;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      Request request = Request.to("namespaces", name, "hosts");
      if (allow != null) {
        ObjectNode body = object();
        allow.forEach(body.putArray("allow")::add);
        request = request.put(body);
      }
      JsonNode limit = cluster.send(request);
      return show(
          limit,
          () -> {
            terminal.line("Allowed: " + limit.path("allow"));
            limit
                .path("barred_tools")
                .forEach(tool -> terminal.line("Calls of tool " + tool.asText() + " fail."));
          });
    }
  }
}
