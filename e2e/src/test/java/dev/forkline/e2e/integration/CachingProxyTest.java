package dev.forkline.e2e.integration;

import static dev.forkline.e2e.rig.Reply.ok;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Patience;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.e2e.rig.Workflow;
import dev.forkline.testkit.FreePorts;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Behind a real Varnish, a read that follows a write sees it, whether or not it was scouted. */
@Tag("long")
class CachingProxyTest {
  /** Varnish keeps replies for two minutes, and ignores no-cache. Without Age it is like nginx. */
  private static final String VCL =
      """
      vcl 4.1;
      backend tools { .host = "127.0.0.1"; .port = "PORT"; }
      sub vcl_recv {
        if (req.url ~ "dropping") { set req.url = regsub(req.url, "&_=.*", ""); }
        if (req.url ~ "greedy") { return (hash); }
      }
      sub vcl_deliver {
        if (req.url ~ "silent") { unset resp.http.Age; }
      }
      """;

  private static final String RUNBOOK =
      """
      {steps: [{id: 'fix', tool: 'fix'},
               {id: 'pod', tool: '%s', args: {of: '${{ workflow.id }}'}},
               {id: 'log', tool: '%s', args: {of: '${{ steps.pod.name }}'}}],
       output: '${{ steps.pod.fixed }}'}
      """;

  private final Set<String> fixed = ConcurrentHashMap.newKeySet();

  @Test
  void onlyAReadThatNoCacheKeepsIsScouted(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory);
        var tools = new ToolServer(0);
        var cluster = new LocalCluster(directory.resolve("cluster"), 1, 1)) {
      Tool fix =
          tools
              .tool("fix")
              .answers(
                  call -> {
                    Patience.pause(500);
                    return ok("%s", fixed.add(call.workflow()));
                  });
      int port = FreePorts.inARow(1);
      machine.serve(
          machine.command(
              "/usr/sbin/varnishd",
              "-F",
              "-jnone",
              "-Tnone",
              "-a127.0.0.1:" + port,
              "-n" + directory.resolve("varnish"),
              "-f"
                  + machine.write(
                      "tools.vcl", VCL.replace("PORT", "" + URI.create(fix.url()).getPort()))));
      cluster.up();
      machine.until("Varnish listens", () -> listens(port));
      cluster.api().put("/tools/fix", json("{effect: 'write', url: '%s'}", fix.url())).isCreated();

      Api api = cluster.api();
      assertThat(scoutsOfEightRuns(api, tools.tool("silent-dropping"), "GET", port)).isZero();
      assertThat(scoutsOfEightRuns(api, tools.tool("silent"), "GET", port)).isPositive();
      assertThat(scoutsOfEightRuns(api, tools.tool("silent-post"), "POST", port)).isPositive();
      assertThat(scoutsOfEightRuns(api, tools.tool("greedy"), "POST", port)).isZero();
    }
  }

  private static boolean listens(int port) throws Exception {
    try (var socket = new Socket("127.0.0.1", port)) {
      return socket.isConnected();
    }
  }

  private int scoutsOfEightRuns(Api api, Tool read, String method, int proxyPort) {
    read.answers(
        call -> {
          boolean sawTheFix = fixed.contains(call.workflow());
          Patience.pause(200);
          return ok(
              "{name: '%s', fixed: %s}",
              Integer.toHexString(call.workflow().hashCode()), sawTheFix);
        });
    String url = "http://127.0.0.1:" + proxyPort + URI.create(read.url()).getPath();
    api.put(
            "/tools/" + read,
            json("{effect: 'read', url: '%s', method: '%s', query: '${{ args }}'}", url, method))
        .isCreated();
    api.put("/runbooks/" + read, json(RUNBOOK, read, read)).isCreated();
    int scouts = 0;
    for (int run = 0; run < 8; run++) {
      var workflow = new Workflow(api, UUID.randomUUID().toString());
      api.put(workflow.path(), json("{runbook: '%s'}", read)).isCreated();
      assertThat(workflow.ends("completed").path("output").asBoolean())
          .as("it saw the fix")
          .isTrue();
      scouts +=
          api.get(workflow.path() + "/timeline").json().path("discarded").findValues("kind").size();
    }
    return scouts;
  }
}
