package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Answer;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.Story;
import java.net.http.HttpRequest.BodyPublishers;
import org.junit.jupiter.api.Test;

/** What a cluster's admin allows a namespace. */
abstract class QuotaStories extends Story {
  @Test
  void aNamespaceIsHeldToAQuotaThatItCannotLift() {
    String name = fresh("tenant");
    String namespace = "/v1/namespaces/" + name;
    api.ask("PUT", namespace, "{}").isCreated();
    api.ask("PUT", namespace + "/runbooks/r", json("{steps: [{id: 'nap', wait: '1h'}]}"))
        .isCreated();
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
    var body = json("{runbook: 'r'}");
    tenant.ask("PUT", namespace + "/workflows/first", body).isCreated();

    assertThat(
            Command.forkline(
                    "namespace", "quota", name, "--max-live", 0, "--dir", cluster.directory())
                .exits(0))
        .contains("Live workflows: 0");

    Answer refusal =
        await("a leader's answer")
            .until(
                () ->
                    tenant.once(
                        namespace + "/workflows/second",
                        request ->
                            request
                                .header("Content-Type", "application/json")
                                .PUT(BodyPublishers.ofString(body.toString()))),
                answer -> answer.status() != 503);
    assertThat(refusal.isProblem(429)).contains("quota of 0 live");
    assertThat(refusal.header("Retry-After")).isEqualTo("1");
    tenant.ask("PUT", namespace + "/workflows/first", body).is(200);
    assertAt(tenant.ask("GET", namespace + "/quota", "").json(), "/max_live", "0");
    tenant.ask("DELETE", namespace + "/quota", "").isProblem(403);
    tenant.ask("PUT", namespace + "/quota", "{}").isProblem(403);
    api.ask("PUT", namespace + "/quota", json("{max_rate: -1}")).isProblem(400);

    api.ask("PUT", namespace + "/quota", json("{max_live: 2, max_rate: 0.5}")).is(200);
    tenant.ask("PUT", namespace + "/workflows/second", body).isCreated();
    api.ask("DELETE", namespace + "/quota", "").is(200);
    tenant.ask("PUT", namespace + "/workflows/third", body).isCreated();
  }
}
