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
    description = "List, create or delete namespaces, or limit one's hosts or workflows.",
    subcommands = {
      NamespacesCommand.ListAll.class,
      NamespacesCommand.Create.class,
      NamespacesCommand.Delete.class,
      NamespacesCommand.LimitHosts.class,
      NamespacesCommand.SetQuota.class
    })
public final class NamespacesCommand {
  private NamespacesCommand() {}

  @Command(name = "list", description = "List the namespaces that the token may read.")
  static final class ListAll extends ClientCommand {
    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      return showList(
          cluster.sendForAll(Request.to("namespaces"), "namespaces"),
          "namespaces",
          "name",
          "tools",
          "runbooks");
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

  @Command(
      name = "quota",
      description = "Show a namespace's quota, or replace it with the limits that are given.",
      footer = "%nExample: forkline namespace quota payments --max-live 5000 --max-rate 50")
  static final class SetQuota extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The namespace.")
    String name;

    @Option(names = "--max-live", paramLabel = "N", description = "Workflows that have not ended.")
    @Nullable Integer maxLive;

    @Option(
        names = "--max-rate",
        paramLabel = "N",
        description = "New workflows a second, which may be a fraction.")
    @Nullable Double maxRate;

    @Option(names = "--none", description = "Remove the quota.")
    boolean none;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      JsonNode quota = cluster.send(request());
      return show(
          quota,
          () -> {
            terminal.line("Live workflows: " + quota.path("max_live").asText("no limit"));
            terminal.line("New workflows a second: " + quota.path("max_rate").asText("no limit"));
          });
    }

    private Request request() {
      Request request = Request.to("namespaces", name, "quota");
      ObjectNode body = object().put("max_live", maxLive).put("max_rate", maxRate).removeNulls();
      if (body.isEmpty()) {
        return none ? request.delete() : request;
      } else if (none) {
        throw terminal.misuse("Give either limits or --none.");
      }
      return request.put(body);
    }
  }

  @Command(
      name = "delete",
      description = {
        "Delete a namespace that has no open workflow.",
        "Its definitions, tokens and history go with it, and its name is never used again."
      })
  static final class Delete extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The namespace.")
    String name;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      cluster.deleteNamespace(name);
      return show(
          object().put("deleted", name), () -> terminal.line("Deleted namespace " + name + "."));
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
