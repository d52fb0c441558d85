package dev.forkline.e2e.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.testkit.FreePorts;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A default GET starts early behind a real nginx that keeps nothing, and is never stale. */
@Tag("long")
class GetsBehindNginxTest {
  private static final Set<String> SICK = ConcurrentHashMap.newKeySet();

  @TempDir static Path directory;
  @AutoClose private static Machine machine;
  private static Site site;
  private static Stub tools;
  private static int port;

  @BeforeAll
  static void start() throws Exception {
    machine = new Machine(directory);
    tools = machine.own(new Stub(GetsBehindNginxTest::answer));
    port = FreePorts.inARow(1);
    machine.write(
        "nginx.conf",
        """
      user root root; daemon off; pid nginx.pid; error_log stderr; events {}
      http { access_log off; client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
        scgi_temp_path tmp; uwsgi_temp_path tmp; proxy_cache_path kept keys_zone=z:1m;
        server { listen 127.0.0.1:%1$d; proxy_cache_valid 200 60s;
          location /plain { proxy_pass %2$s; }
          location /by-url { proxy_pass %2$s; proxy_cache z; }
          location /by-service { proxy_pass %2$s; proxy_cache z; proxy_cache_key $uri$arg_service; } } }
      """
            .formatted(port, tools.url()));
    Path nginx = Machine.SERVERS.resolve("nginx/sbin/nginx");
    machine.serve(machine.command(nginx, "-p", directory, "-c", "nginx.conf", "-e", "stderr"));
    site = new Site(machine);
  }

  /** Each workflow is named after its service. */
  private static Stub.Answer answer(Stub.Call call) throws InterruptedException {
    String service = call.header("Forkline-Workflow");
    if (call.target().getPath().equals("/fix")) {
      SICK.remove(service);
    }
    boolean sick = SICK.contains(service);
    Thread.sleep(200);
    return Stub.Answer.json(200, "{'sick': %s, 'build': %d}".formatted(sick, service.hashCode()));
  }

  private static String apply(String name) throws Exception {
    machine.write(
        name + ".yaml",
        """
      {kind: tool, name: look, effect: read, url: '%2$s/look'}
      ---
      {kind: tool, name: fix, effect: write, url: '%2$s/fix'}
      ---
      kind: tool
      name: %1$s
      effect: read
      url: http://127.0.0.1:%3$d/%1$s
      method: GET
      query: {service: '${{ args.service }}'}
      ---
      kind: runbook
      name: %1$s
      steps:
        - {id: look, tool: look}
        - {id: fix, tool: fix, if: steps.look.sick}
        - {id: check, tool: %1$s, args: {service: '${{ input.service }}'}}
      output: ${{ steps.check.sick }}
      """
            .formatted(name, tools.url(), port));
    return site.forkline("apply", name + ".yaml").exits(0).err();
  }

  /** Twelve healthy services teach it to skip the fix, which the last one needs. */
  private static void runOnServices(String name) throws Exception {
    SICK.add(name + "-12");
    for (int run = 0; run <= 12; run++) {
      String service = name + "-" + run;
      JsonNode state = site.run(service, name, "{'service': '%s'}".formatted(service));
      assertThat(state.path("output")).as("whether %s is still sick", service).hasToString("false");
    }
  }

  @Test
  void withNoCacheItStartsEarlyAndIsMadeAgainAfterAWrite() throws Exception {
    assertThat(apply("plain"))
        .contains("do not start early", "check, by tool plain", "takes a few runs");

    runOnServices("plain");

    assertThat(tools.callsOf("plain-12"))
        .filteredOn(call -> call.method().equals("GET"))
        .extracting(call -> call.parameter("_").isEmpty())
        .startsWith(false)
        .endsWith(true);
    assertThat(site.forkline("stats").exits(0).out()).doesNotContain("by tool plain");
  }

  @ParameterizedTest
  @ValueSource(strings = {"by-url", "by-service"})
  void behindACacheItWaitsAndSaysWhy(String name) throws Exception {
    apply(name);

    runOnServices(name);

    String why = "check, by tool " + name + ", because a cache stands before it";
    assertThat(site.forkline("stats").exits(0).out()).contains(why);
    assertThat(site.forkline("get", name + "-12", "--timeline").exits(0).out()).contains(why);
    assertThat(site.forkline("explain", name).exits(0).out()).contains("a cache stands before it");
  }
}
