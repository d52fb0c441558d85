package dev.forkline.cli.control;

import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "limit",
    description = {
      "Limit the calls that all tools together have open at one server.",
      "Alone, list the limits."
    },
    footer = "%nExample: forkline limit prometheus:9090 20")
public final class LimitCommand extends ClientCommand {
  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "HOST:PORT",
      description = "As in the tools' URLs.")
  @Nullable String server;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "CALLS",
      description = "A number, or none to remove the limit.")
  String calls = "";

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    return showList(cluster.send(request()), "servers", "server", "max_concurrency", "by", "at");
  }

  private Request request() {
    if (server == null) {
      return Request.to("cluster", "servers");
    }
    Request limit = Request.to("cluster", "servers", server);
    if (calls.equals("none")) {
      return limit.delete();
    } else if (calls.matches("[0-9]{1,9}")) {
      return limit.put(object().put("max_concurrency", Integer.parseInt(calls)));
    }
    throw terminal.misuse("After the server, give a number of calls, or none.");
  }
}
