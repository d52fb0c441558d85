package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobCallsTest extends Rig {
  private static final String SUBMIT = "POST /tool";
  private static final String POLL = "GET /tool/j%3D1";
  private static final String FETCH = "GET /tool/j%3D1/rows";
  private static final String CANCEL = "DELETE /tool/j%3D1";
  private static final String JOB =
      """
      job:
        id: body.?sid
        every: 10ms
        poll: {path: "/${{ job_id }}"}
        done: body.state == 'done'
        failed: body.?error
        cancel: {method: DELETE, path: "/${{ job_id }}"}""";
  private static final String FETCHED =
      JOB + "\n  fetch: {path: \"/${{ job_id }}/rows\", query: {from: \"${{ args.?from }}\"}}";

  private final AtomicInteger polls = new AtomicInteger();

  /** A tool that takes every submit and cancel, and leaves the other requests to {@code rest}. */
  private void serve(ScriptedTool.Script rest) {
    server.script =
        request -> {
          switch (name(request)) {
            case SUBMIT -> request.reply(201, "{\"sid\": \"j=1\"}");
            case CANCEL -> request.reply(200, "");
            default -> rest.answer(request);
          }
        };
  }

  private static String name(ScriptedTool.Seen request) {
    return request.line().replace(" HTTP/1.1", "");
  }

  private List<String> requests() {
    return server.seen.stream().map(JobCallsTest::name).toList();
  }

  @Test
  void aResentSubmitThatMeetsTheFirstIsSentOnceMore() throws Exception {
    server.script =
        request ->
            request.reply(
                switch (server.seen.size()) {
                  case 1 -> 502;
                  case 2 -> 409;
                  default -> 200;
                },
                "{\"id\": 1}");

    assertThat(
            leader.read(
                tool(
                    "read",
                    "body: {key: '${{ idempotency_key }}'}",
                    "job: {id: body.id, done: 'true', poll: {path: '/${{ job_id }}'}}"),
                "{}"))
        .isInstanceOf(Outcome.Succeeded.class);
    assertThat(server.seen.get(2).body()).isEqualTo(server.seen.getFirst().body());
  }

  @Test
  void aJobIsSubmittedOnceWhateverItsPollsAndFetchesMeet() throws Exception {
    serve(
        request -> {
          switch (polls.incrementAndGet()) {
            case 1 -> request.reply(503, "busy");
            case 2 -> request.reply(200, "{\"state\": \"running\"}");
            case 3 -> request.socket().close();
            case 4 -> request.reply(200, "{\"state\": \"done\"}");
            case 5 -> request.reply(429, "");
            default -> request.reply(200, "{\"rows\": [1, 2]}");
          }
        });

    assertThat(leader.read(tool("read", FETCHED, "output: body.rows"), "{\"q\":1}"))
        .isEqualTo(success("[1,2]"));
    assertThat(requests()).containsExactly(SUBMIT, POLL, POLL, POLL, POLL, FETCH, FETCH);
    assertThat(server.seen.getFirst().body()).isEqualTo("{\"q\":1}");
    assertThat(server.seen)
        .allMatch(seen -> "inc-1".equals(seen.headers().get("Forkline-Workflow")));
  }

  @Test
  void aJobIsCancelledHoweverLargeTheReplyThatNamesIt() throws Exception {
    server.script = _ -> {};
    CallId call = leader.startRead(tool("read", JOB), "{}");
    until(() -> server.seen.size() == 1);
    leader.order(new ToWorker.Forget(List.of(call)));
    leader.order(new ToWorker.Adopt(0, 1));
    leader.report(FromWorker.Holding.class, _ -> true);
    serve(request -> request.reply(200, "{\"state\": \"running\"}"));

    server
        .seen
        .getFirst()
        .reply(201, "{\"sid\": \"j=1\", \"plan\": \"" + "x".repeat(200_000) + "\"}");

    leader.report(FromWorker.ReadDropped.class, _ -> true);
    assertThat(requests()).contains(CANCEL);
  }

  @Test
  void aResultThatHasExpiredIsNotAnEmptyOneUnlessTheOutputSaysSo() throws Exception {
    serve(
        request -> request.reply(name(request).equals(POLL) ? 200 : 404, "{\"state\": \"done\"}"));
    String outcome = "outcome: \"status == 404 ? 'applied' : null\"";

    assertThat(leader.read(tool("read", FETCHED, outcome, "output: body.?rows.orValue([])"), "{}"))
        .asString()
        .contains("Rejected", "HTTP 404");
    assertThat(
            leader.read(
                tool("read", FETCHED, outcome, "output: 'status == 404 ? [] : body.rows'"), "{}"))
        .isEqualTo(success("[]"));
  }

  @Test
  void theResultsMayHavePages() throws Exception {
    serve(
        request ->
            request.reply(
                200,
                switch (name(request)) {
                  case POLL -> "{\"state\": \"done\"}";
                  case FETCH -> "{\"rows\": [1], \"next\": \"b\"}";
                  default -> "{\"rows\": [2]}";
                }));
    Json tool =
        tool(
            "read",
            FETCHED,
            "output: body.rows",
            "pages: {max: 3, next: {from: \"${{ body.?next }}\"}}");

    assertThat(leader.read(tool, "{}")).isEqualTo(success("[1,2]"));
    assertThat(requests()).containsExactly(SUBMIT, POLL, FETCH, FETCH + "?from=b");
  }

  @Test
  void aQuickQueryMayBeAnsweredByItsSubmit() throws Exception {
    server.script = request -> request.reply(200, "{\"state\": \"done\", \"rows\": 7}");
    assertThat(leader.read(tool("read", JOB, "output: body.rows"), "{}")).isEqualTo(success("7"));

    server.script = request -> request.reply(200, "{\"state\": \"running\", \"rows\": 3}");
    assertThat(leader.read(tool("read", JOB), "{}").toString())
        .contains("Rejected", "names no job");
  }

  @Test
  void everyRequestHasTheCredentialsAndNoResultOrErrorShowsThem() throws Exception {
    putSecret("TOKEN", "for-every-request");
    putSecret("ONCE", "for-the-submit-only");
    Json tool =
        tool(
            "read",
            JOB,
            "headers: {Authorization: \"${{ secrets.TOKEN }}\"}",
            "body: {key: \"${{ secrets.ONCE }}\"}");
    serve(
        request -> request.reply(200, "{\"state\": \"done\", \"echo\": \"for-the-submit-only\"}"));
    var result = (Outcome.Succeeded) leader.read(tool, "{}");
    serve(request -> request.reply(200, "{\"error\": \"bad key for-every-request\"}"));

    assertThat(result.output().toString()).contains("[secret]").doesNotContain("submit-only");
    assertThat(leader.read(tool, "{}"))
        .isEqualTo(new Outcome.Rejected("the job failed: bad key [secret]", false));
    assertThat(requests()).containsExactly(SUBMIT, POLL, SUBMIT, POLL);
    assertThat(server.seen)
        .allMatch(seen -> "for-every-request".equals(seen.headers().get("Authorization")));
  }

  @Test
  void aForgottenJobIsCancelledWhileItsPollHangs() throws Exception {
    var never = new CountDownLatch(1);
    serve(_ -> never.await());
    var call = leader.startRead(tool("read", JOB, "timeout: 10m"), "{}");
    until(() -> requests().contains(POLL));

    leader.order(new ToWorker.Forget(List.of(call)));

    var _ = leader.report(FromWorker.ReadDropped.class, dropped -> dropped.call().equals(call));
    assertThat(requests()).containsExactly(SUBMIT, POLL, CANCEL);
    never.countDown();
  }

  @Test
  void aJobThatTimesOutIsCancelled() throws Exception {
    serve(request -> request.reply(200, "{\"state\": \"running\"}"));
    assertThat(leader.read(tool("read", JOB, "timeout: 2s"), "{}").toString())
        .contains("Unknown", "the job did not finish within 2000 ms");
    until(() -> requests().contains(CANCEL));
    assertThat(requests()).containsOnlyOnce(SUBMIT);
  }

  @Test
  void aJobWhosePollCannotBeReadIsCancelledAndFails() throws Exception {
    serve(request -> request.reply(200, "{\"status\": \"running\"}"));
    assertThat(leader.read(tool("read", JOB), "{}").toString())
        .contains("Rejected", "the tool's done", "state");
    assertThat(requests()).containsExactly(SUBMIT, POLL, CANCEL);
  }

  @Test
  void aSubmitWithAKeyIsSentAgainWhenItsReplyIsLost() throws Exception {
    server.script =
        request -> {
          if (polls.incrementAndGet() == 1) {
            request.socket().close();
          } else {
            request.reply(200, "{\"sid\": \"j=1\", \"state\": \"done\"}");
          }
        };
    Json tool = tool("read", JOB, "body: {token: \"${{ idempotency_key }}\"}");

    assertThat(leader.read(tool, "{}")).isInstanceOf(Outcome.Succeeded.class);
    leader.read(tool, "{}");

    assertThat(requests()).containsExactly(SUBMIT, SUBMIT, POLL, SUBMIT, POLL);
    assertThat(server.seen.get(1).body())
        .isEqualTo(server.seen.get(0).body())
        .isNotEqualTo(server.seen.get(3).body());
  }

  @ParameterizedTest
  @CsvSource({"301, /tool", "302, /tool", "303, /tool", "307, /tool", "308, /tool/j%3D12"})
  void aCancelIsNotRedirectedAwayFromItsJob(int status, String location) throws Exception {
    assertThat(deletesAfterRedirect(status, location)).containsExactly(CANCEL);
  }

  @Test
  void aCancelFollowsItsJobToAnotherAddress() throws Exception {
    assertThat(deletesAfterRedirect(308, "/v2/j%3D1/"))
        .containsExactly(CANCEL, "DELETE /v2/j%3D1/");
  }

  @Test
  void norIsOneWhosePathSpellsTheIdDifferently() throws Exception {
    server.script =
        request -> {
          switch (request.line().split(" ", 2)[0]) {
            case "POST" -> request.reply(201, "{\"id\": \"J1\"}");
            case "DELETE" -> request.reply(307, "", "Location: /tool");
            default -> request.reply(403, "");
          }
        };

    leader.read(
        tool(
            "read",
            "job: {id: body.id, done: body.done, every: 10ms, poll: {path: '/${{ job_id }}'}, cancel: {method: DELETE, path: '/${{ job_id.lowerAscii() }}'}}"),
        "{}");

    assertThat(requests())
        .filteredOn(it -> it.startsWith("DELETE"))
        .containsOnly("DELETE /tool/j1");
  }

  private List<String> deletesAfterRedirect(int status, String location) throws Exception {
    server.script =
        request -> {
          switch (name(request)) {
            case SUBMIT -> request.reply(201, "{\"sid\": \"j=1\"}");
            case CANCEL -> request.reply(status, "", "Location: " + location);
            case POLL -> request.reply(403, "");
            default -> request.reply(200, "");
          }
        };
    leader.read(tool("read", JOB), "{}");
    return requests().stream().filter(request -> request.startsWith("DELETE")).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "\"\""})
  void aCancelLosesNoFilter(String owner) throws Exception {
    server.script =
        request -> request.reply(name(request).equals(POLL) ? 403 : 200, "{\"sid\": \"j=1\"}");
    String job = JOB.replace("DELETE,", "DELETE, query: {owner: '${{ args.owner }}'},");

    leader.read(tool("read", job), "{\"owner\":" + owner + "}");

    assertThat(requests()).noneMatch(request -> request.startsWith("DELETE"));
  }
}
