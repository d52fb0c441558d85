package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.observe.Tracing;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that would have a node hold more than it has room for, here one MiB of each kind. */
@Timeout(120)
class GreedyClientsTest {
  private static final Duration NEVER = Duration.ofHours(1);
  private static final Rig RIG =
      new Rig(
          Tracing.RELAY,
          new ApiLimits.Patience(NEVER, NEVER, NEVER, Duration.ofSeconds(1)),
          new ApiLimits.Memory(1 << 20, 1 << 20, 1 << 20));
  private static final int TOO_MANY = 600;

  private final Vertx vertx = Vertx.vertx();
  private final AtomicInteger cutOff = new AtomicInteger();

  @AfterEach
  void hangUp() {
    vertx.close().await();
    RIG.root.get("/healthz").expect(200);
  }

  @AfterAll
  static void stop() {
    RIG.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/openapi.yaml", "/v1/whoami", "/no/such/route"})
  void oneThatReadsNoAnswerIsCutOff(String path) {
    HttpClient deaf = connect(0);

    many().forEach(_ -> open(deaf, HttpMethod.GET, path).onSuccess(HttpClientRequest::end));

    Rig.until(() -> cutOff.get() > 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/tokens", "/no/such/route"})
  void oneThatNeverEndsItsRefusedRequestsIsCutOff(String path) {
    HttpClient endless = connect(1 << 20);

    many()
        .forEach(
            _ ->
                open(endless, HttpMethod.POST, path)
                    .onSuccess(open -> open.setChunked(true).write("{")));

    Rig.until(() -> cutOff.get() > 0);
  }

  @Test
  void answersThatAreReadOrGivenUpLeaveNothingBehind() {
    HttpClient reader = connect(1 << 20);
    HttpClient quitter = connect(0);

    for (int i = 0; i < 50; i++) {
      open(reader, HttpMethod.GET, "/openapi.yaml")
          .compose(request -> request.send().compose(HttpClientResponse::body))
          .await();
      open(quitter, HttpMethod.GET, "/openapi.yaml")
          .compose(
              request ->
                  request
                      .send()
                      .compose(answer -> answer.exceptionHandler(_ -> {}).request().reset()))
          .await();
    }

    assertThat(cutOff).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"?wait=10m&while=waiting", "/events"})
  void aNamespaceWithTooManyWaitsIsRefusedMoreWhileOthersAreServed(String wait) {
    Client crowd = RIG.namespace();
    Client quiet = RIG.namespace();
    for (Client team : List.of(crowd, quiet)) {
      team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);
      team.run("w", "nap");
    }
    HttpClient http = connect(1 << 20);
    String path = URI.create(crowd.base()).getPath() + "/workflows/w" + wait;
    var refused = new AtomicInteger();

    for (int sent = 0; sent < TOO_MANY / 2; sent++) {
      open(http, HttpMethod.GET, path)
          .compose(request -> request.putHeader("Authorization", "Bearer " + Rig.ROOT_TOKEN).send())
          .onSuccess(answer -> refused.addAndGet(answer.statusCode() == 503 ? 1 : 0));
      crowd.get("/workflows/w").expect(200);
    }
    Rig.until(() -> refused.get() > 0);

    crowd.put("/workflows/next", "{'runbook': 'nap'}").expect(201);
    quiet.get("/workflows/w?wait=10ms&while=waiting").expect(200);
    http.close().await();
    Rig.until(() -> crowd.get("/workflows/w?wait=10ms&while=waiting").status() == 200);
  }

  @Test
  void aBodyIsRefusedForItsTreeAndNotForItsText() {
    Client team = RIG.namespace();
    team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);
    String values = Collections.nCopies(30_000, "{}").toString();
    String submission = "{'runbook': 'nap', 'input': {'a': %s}}";
    String runbook = "{'steps': [{'id': 'a', 'tool': 'echo', 'args': {'a': %s}}]}";

    assertThat(team.put("/workflows/w", submission.formatted(values)).detail(413)).contains("heap");
    team.put("/runbooks/r", runbook.formatted(values)).expect(413);

    team.put("/workflows/w", submission.formatted("'" + values + "'")).expect(201);
    team.put("/runbooks/r", runbook.formatted("'" + values + "'")).expect(201);
  }

  @Test
  void soIsADefinitionForItsAliasesOrItsLines() {
    Client team = RIG.namespace();
    String runbook =
        "steps: [{id: a, tool: echo, args: {a: &a %s, b: [%s]}}]"
            .formatted(Collections.nCopies(100, "{}"), "*a, ".repeat(100));

    team.put("/runbooks/r", runbook).expect(413);
    team.put("/runbooks/r", "steps: [{id: a, tool: echo}]" + "\n#".repeat(100_000)).expect(413);
  }

  @ParameterizedTest
  @ValueSource(strings = {"args: {a: '${{ %s }}'}", "if: '%s == 0'"})
  void andForItsExpressions(String field) {
    Client team = RIG.namespace();
    String sum = "size([" + "input.a+1,".repeat(1_000) + "1])";
    String runbook = "steps: [{id: a, tool: echo, %s}]";

    team.put("/runbooks/r", runbook.formatted(field.formatted(sum))).expect(413);
    team.put("/runbooks/r", runbook.formatted("args: {a: '" + sum + "'}")).expect(201);
  }

  @Test
  void oneLargeTreeIsInHandAtATime() {
    Client team = RIG.namespace();
    team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);
    String body =
        "{'runbook': 'nap', 'input': {'a': %s}}".formatted(Collections.nCopies(35_000, 1));
    var meanwhile = new AtomicInteger();
    RIG.leader =
        _ -> {
          RIG.leader = _ -> null;
          meanwhile.set(team.put("/workflows/second", body).status());
          return null;
        };

    team.put("/workflows/first", body).expect(201);

    assertThat(meanwhile).hasValue(503);
    team.put("/workflows/second", body).expect(201);
  }

  private static Stream<Integer> many() {
    return Stream.iterate(0, i -> i < TOO_MANY, i -> i + 1);
  }

  /** One HTTP/2 connection, which takes this many bytes of each answer before it is read. */
  private HttpClient connect(int window) {
    return vertx
        .httpClientBuilder()
        .with(
            new HttpClientOptions()
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setHttp2ClearTextUpgrade(false)
                .setInitialSettings(new Http2Settings().setInitialWindowSize(window)))
        .withConnectHandler(link -> link.closeHandler(_ -> cutOff.incrementAndGet()))
        .build();
  }

  private static Future<HttpClientRequest> open(HttpClient http, HttpMethod method, String path) {
    return http.request(method, RIG.port, "127.0.0.1", path)
        .onSuccess(request -> request.exceptionHandler(_ -> {}));
  }
}
