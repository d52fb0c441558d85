package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Answer;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.Patience;
import dev.forkline.e2e.rig.RawServer;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The hosts that a namespace may call. Two ports on loopback stand for two hosts. */
abstract class HostLimitStories extends Story {
  private String name = "";
  private String namespace = "";

  @BeforeEach
  void makeNamespace() {
    name = fresh("tenant");
    namespace = "/v1/namespaces/" + name;
    api.ask("PUT", namespace, "{}").isCreated();
  }

  @Test
  void aTenantCanNeitherDefineAToolElsewhereNorLiftTheLimit() throws IOException {
    Tool allowed = tools.tool(fresh("allowed"));
    Command.forkline(
            "namespace",
            "hosts",
            name,
            "--allow",
            URI.create(allowed.url()).getAuthority(),
            "--dir",
            cluster.directory())
        .exits(0);
    // A token whose answer was lost keeps its name, so each try needs a new one.
    Answer token =
        await("a token")
            .until(
                () ->
                    api.ask(
                        "POST",
                        namespace + "/tokens",
                        json("{name: '%s', role: 'admin'}", fresh("admin"))),
                answer -> answer.status() == 201);
    Api tenant = api.withToken(token.json().path("token").asText());
    try (var other = new RawServer(_ -> RawServer.reply(200, "{}"))) {
      String path = namespace + "/tools/t";
      tenant.ask("PUT", path, json("{effect: 'read', url: '%s'}", allowed.url())).isCreated();
      assertThat(
              tenant
                  .ask("PUT", path, json("{effect: 'read', url: '%s'}", other.url()))
                  .isProblem(403))
          .contains(other.url());
      tenant
          .ask(
              "PUT",
              path,
              json(
                  "{effect: 'read', url: '%s', oauth: {token_url: '%s', client_id: 'a', client_secret: 'S'}}",
                  allowed.url(), other.url()))
          .isProblem(403);
      tenant.ask("PUT", namespace + "/hosts", json("{allow: ['*']}")).isProblem(403);
      api.ask("PUT", namespace + "/hosts", json("{allow: ['http://a/b']}")).isProblem(400);
    }
    assertAt(run("t"), "/status", "'completed'");
  }

  @Test
  void aLimitStopsTheToolsThatWereDefinedBeforeIt() {
    Tool server = tools.tool(fresh("barred"));
    for (String effect : new String[] {"read", "write"}) {
      api.ask(
              "PUT",
              namespace + "/tools/" + effect,
              json("{effect: '%s', url: '%s'}", effect, server.url()))
          .isCreated();
    }
    JsonNode limit =
        api.ask("PUT", namespace + "/hosts", json("{allow: ['*.shop.test']}")).is(200).json();
    assertAt(limit, "/barred_tools", "['read', 'write']");

    for (String tool : new String[] {"read", "write"}) {
      assertThat(run(tool).at("/steps/0/error").asText()).contains("has not allowed");
    }
    assertThat(server.calls()).isEmpty();

    api.ask("PUT", namespace + "/hosts", json("{allow: ['127.0.0.0/8']}")).is(200);
    assertAt(run("write"), "/status", "'completed'");
  }

  @Test
  void aLimitStopsAJobThatIsUnderWay() throws IOException {
    var requests = new AtomicInteger();
    try (var server =
        new RawServer(_ -> RawServer.reply(200, "{\"id\": " + requests.incrementAndGet() + "}"))) {
      String job = "{id: 'body.id', done: 'false', poll: {path: '/${{ job_id }}'}}";
      api.ask(
              "PUT",
              namespace + "/tools/search",
              json("{effect: 'read', url: '%s', timeout: '1h', job: %s}", server.url(), job))
          .isCreated();
      String workflow = submitCall("search");
      await("a poll").until(() -> requests.get() > 1);

      api.ask("PUT", namespace + "/hosts", json("{allow: ['*.shop.test']}")).is(200);

      assertThat(endOf(workflow).at("/steps/0/error").asText()).contains("has not allowed");
    }
  }

  private JsonNode run(String tool) {
    return endOf(submitCall(tool));
  }

  private String submitCall(String tool) {
    api.ask("PUT", namespace + "/runbooks/r", json("{steps: [{id: 'a', tool: '%s'}]}", tool))
        .is(200, 201);
    String workflow = namespace + "/workflows/" + fresh("w");
    api.ask("PUT", workflow, json("{runbook: 'r'}")).isCreated();
    return workflow;
  }

  private JsonNode endOf(String workflow) {
    return Patience.await("it stops")
        .until(
            () -> api.ask("GET", workflow + "?wait=30s", "").json(),
            state -> !Workflow.status(state).equals("running"));
  }
}
