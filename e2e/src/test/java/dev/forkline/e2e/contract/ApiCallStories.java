package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.RawServer.reply;
import static dev.forkline.e2e.rig.Reply.ok;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.RawServer;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Paths, redirects and pages. */
abstract class ApiCallStories extends Story {
  private static final String GET = "effect: 'read', method: 'GET', path: '/v1/list'";

  @Test
  void aWebhooksSecretIsItsPathAndIsNeverShown() throws IOException {
    String secret = secret("T0/B0/key:1234567");
    try (var server =
        new RawServer(head -> reply(404, "no " + head.lines().findFirst().orElseThrow()))) {
      JsonNode state =
          call(server, "effect: 'write', path: '/services/${{ secrets." + secret + " }}'")
              .ends("failed");
      assertThat(server.lines()).containsExactly("POST /services/T0/B0/key:1234567");
      assertThat(state.toString()).contains("/services/[secret]").doesNotContain("1234567");
    }
  }

  @Test
  void aSlashStaysInsideItsSegmentWhereTheToolAsksForIt() throws IOException {
    try (var server = new RawServer(_ -> reply(200, "{}"))) {
      String runbook =
          runbook(
              "steps: [{id: 'a', tool: '%s', args: '${{ input }}'}]",
              tool(
                  server,
                  "effect: 'read', method: 'GET', path: '/projects/${{ args.project }}/${{ args.part }}', encode_slashes: ['project']"));
      start(runbook, "input: {project: 'shop/cart', part: 'jobs'}").ends("completed");
      start(runbook, "input: {project: 'shop/../admin', part: 'jobs'}").ends("failed");
      start(runbook, "input: {project: 'shop', part: 'a/b'}").ends("failed");
      assertThat(server.lines()).containsExactly("GET /projects/shop%2Fcart/jobs");
    }
  }

  @Test
  void aReadFollowsRedirectsWithinItsOrigin() throws IOException {
    try (var server =
        new RawServer(
            head ->
                head.startsWith("POST /a ")
                    ? reply(301, "", "Location: b?q={x}")
                    : head.startsWith("POST /b")
                        ? reply(303, "", "Location: /c")
                        : reply(200, "7"))) {
      assertAt(
          call(server, "effect: 'read', path: '/a'").ends("completed"), "/steps/0/output", "7");
      assertThat(server.lines()).containsExactly("POST /a", "POST /b?q=%7Bx%7D", "GET /c");
      call(server, "effect: 'write', path: '/a'").stops("in_doubt");
      assertThat(server.heads()).filteredOn(head -> head.contains("Idempotency-Key")).hasSize(1);
    }
  }

  @Test
  void noRedirectOrPageLeavesTheOriginOrGoesOnForEver() throws IOException {
    Tool elsewhere = read();
    Tool away =
        read()
            .answers(
                Reply.status(307)
                    .with("Location", elsewhere.url().replace("127.0.0.1", "localhost")));
    assertThat(call(away).ends("failed").toString()).contains("leads out of");
    Tool circle = read();
    circle.answers(Reply.status(302).with("Location", circle.url()));
    assertThat(call(circle).ends("failed").toString()).contains("more than 5 times");
    try (var server =
        new RawServer(_ -> reply(200, "[1]", "Link: <" + elsewhere.url() + ">; rel=next"))) {
      assertThat(call(server, GET + ", pages: {max: 5}").ends("failed").toString())
          .contains("leads out of");
    }
    assertThat(elsewhere.calls()).isEmpty();
  }

  @Test
  void linkedPagesAreOneListOrNone() throws IOException {
    try (var server =
        new RawServer(
            head ->
                head.contains("page=3")
                    ? reply(200, "[3]", "Link: </v1/list?page=2>; rel=\"prev\"")
                    : head.contains("page=2")
                        ? reply(200, "[]", "Link: <?page=3>; rel=next")
                        : reply(
                            200,
                            "[1, 2]",
                            "Link: <?page=3>; rel=last, <?page=2>; title=\"a, b\"; rel=\"next\""))) {
      assertAt(
          call(server, GET + ", pages: {max: 3}").ends("completed"),
          "/steps/0/output",
          "[1, 2, 3]");
      assertThat(server.lines())
          .containsExactly("GET /v1/list", "GET /v1/list?page=2", "GET /v1/list?page=3");
      assertThat(call(server, GET + ", pages: {max: 2}").ends("failed").toString())
          .contains("more than 2 pages");
    }
  }

  @Test
  void aCursorGoesIntoTheNextRequestAndALimitedPageIsNotLost() {
    var limited = new AtomicBoolean(true);
    Tool list =
        tool(
            "effect: 'read', output: 'body.items', pages: {max: 9, next: {cursor: '${{ body.?more }}'}}");
    list.answers(
        call -> {
          if (!call.args().has("cursor")) {
            return ok("{items: ['a'], more: 'c1'}");
          }
          return limited.getAndSet(false) ? Reply.status(429) : ok("{items: ['b'], more: ''}");
        });
    assertAt(call(list).ends("completed"), "/steps/0/output", "['a', 'b']");
    assertThat(list.calls().stream().map(Call::body).distinct())
        .containsExactly("{\"n\":1}", "{\"n\":1,\"cursor\":\"c1\"}");
  }

  @Test
  void pagesCanBeCounted() {
    Tool list =
        tool("effect: 'read', pages: {max: 9, next: 'size(body) == 0 ? null : {\"n\": args.n + 1}'}")
            .answers(
                call ->
                    call.args().path("n").intValue() < 3
                        ? ok("[%s]", call.args().path("n"))
                        : ok("[]"));
    assertAt(call(list).ends("completed"), "/steps/0/output", "[1, 2]");
  }
}
