package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Patience.pause;
import static dev.forkline.e2e.rig.Reply.ok;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Answer;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a test rig may do to the nodes, one story at a time. */
class FaultTest extends Story {
  /** Also shows that {@code up} starts just what is missing. */
  @AfterEach
  void mend() {
    cluster.up();
    cluster.awaitReady();
  }

  /** Enough workflows to reach most shards, each with a write behind it and a read still open. */
  private final class Underway {
    private final Tool write = write().answers(call -> ok("%d", call.number()));
    private final Tool read = read().hold();
    private final String runbook =
        runbook("steps: [{id: 'w', tool: '%s'}, {id: 'r', tool: '%s'}]", write, read);
    private final List<Workflow> workflows =
        Stream.generate(() -> start(runbook)).limit(24).toList();
    private final List<JsonNode> shown =
        workflows.stream().map(workflow -> workflow.commits(1).at("/steps/0")).toList();

    void finish() {
      read.release();
      assertThat(workflows.stream().map(workflow -> workflow.ends("completed").at("/steps/0")))
          .containsExactlyElementsOf(shown);
      assertThat(write.calls()).hasSameSizeAs(workflows);
    }
  }

  private static void awaitStoppedSender(Workflow workflow) {
    await("the sender has stopped")
        .until(() -> workflow.stops("in_doubt").at("/in_doubt/sender_stopped").booleanValue());
  }

  @Test
  void afterEveryNodeIsKilledUpBringsBackEveryStepKeyAndDoubt() {
    var underway = new Underway();
    Tool page = write();
    String paging =
        runbook(
            "steps: [{id: 'a', tool: '%s', idempotency_key: 'k', idempotency_window: '1h'}]", page);
    Workflow paged = start(paging);
    JsonNode history = paged.ends("completed");
    Tool deduplicating =
        tool("effect: 'write', deduplicates: '1h'").answers(Reply.SILENCE, ok("1"));
    Tool plain = tool("effect: 'write', timeout: '10s'").answers(Reply.SILENCE, ok("1"));
    Workflow resent = call(deduplicating);
    Workflow doubtful = call(plain);
    deduplicating.awaitCalls(1);
    plain.awaitCalls(1);
    String token = cluster.token();

    cluster.nodes().forEach(node -> node.signal("KILL"));
    cluster.nodes().forEach(Node::kill);
    cluster.up();

    assertThat(cluster.token()).isEqualTo(token);
    assertThat(paged.state()).isEqualTo(history);
    underway.finish();
    assertAt(start(paging).ends("completed"), "/steps/0/shared_from", "'%s'", paged.id());
    resent.ends("completed");
    assertThat(deduplicating.calls().stream().map(Call::key).distinct()).hasSize(1);
    awaitStoppedSender(doubtful);
    assertThat(plain.calls()).hasSize(1);
    doubtful.resolve("outcome: 'not_applied'").is(200);
    doubtful.ends("completed");
  }

  @Test
  void aCallbackThatComesEarlyTwiceAndDuringAChangeOfLeaderCountsOnce() {
    Tool before = read().hold();
    Tool deploy = write();
    String runbook =
        runbook(
            "steps: [{id: 'before', tool: '%s'}, {id: 'built', signal: {}}, {id: 'deploy', tool: '%s', args: '${{ steps.built }}'}]",
            before, deploy);
    List<Workflow> workflows = Stream.generate(() -> start(runbook)).limit(24).toList();
    BiFunction<Workflow, String, Answer> signal =
        (workflow, image) ->
            api.post(workflow.path() + "/signals/built", json("{image: '%s'}", image.repeat(200)));

    workflows.stream().limit(12).forEach(workflow -> signal.apply(workflow, "a").is(200));
    cluster.coordinators().getFirst().kill();
    workflows.parallelStream().forEach(workflow -> signal.apply(workflow, "a").is(200));
    workflows.forEach(workflow -> signal.apply(workflow, "b").isProblem(409));
    before.release();

    for (Workflow workflow : workflows) {
      workflow.ends("completed");
      assertThat(deploy.callsOf(workflow))
          .extracting(call -> call.args().path("image").asText())
          .containsExactly("a".repeat(200));
    }
  }

  @Test
  void aPausedSenderMayStillSendAndItsLateOutcomeSettlesTheDoubt() {
    Tool tool = tool("effect: 'write', timeout: '5m'").answers(ok("41")).hold();
    Workflow patient = call(tool);
    Workflow forced = call(tool);
    tool.awaitCalls(2);
    cluster.workers().forEach(worker -> worker.signal("STOP"));
    try {
      assertAt(patient.stops("in_doubt"), "/in_doubt/sender_stopped", "false");
      patient.resolve("outcome: 'not_applied'").isProblem(409);
      forced.resolve("outcome: 'not_applied', force: true").is(200);
      tool.release();
    } finally {
      cluster.workers().forEach(worker -> worker.signal("CONT"));
    }
    assertAt(
        patient.ends("completed"),
        "/steps",
        "[{id: 'only', status: 'completed', args: {n: 1}, output: 41}]");
    assertThat(tool.callsOf(patient)).hasSize(1);
    forced.ends("completed");
  }

  @Test
  @Tag("long")
  void aKilledSenderIsKnownToHaveStoppedOnceItsCommandHasRunAgain() {
    Tool tool = write().answers(Reply.SILENCE, ok("41"));
    Workflow workflow = call(tool);
    tool.awaitCalls(1);
    cluster.workers().forEach(Node::kill);
    workflow.stops("in_doubt");
    cluster.workers().forEach(Node::start);
    awaitStoppedSender(workflow);
    workflow.resolve("outcome: 'not_applied'").is(200);
    workflow.ends("completed");
    assertThat(tool.calls()).hasSize(2);
  }

  @Test
  @Tag("long")
  void aNodeWithoutAMajorityAnswers503() {
    Workflow workflow = call(read());
    workflow.ends("completed");
    Api alone = cluster.api(cluster.coordinators().getFirst());
    cluster.coordinators().stream().skip(1).forEach(Node::kill);
    await("the node is not ready")
        .until(() -> alone.once("/readyz", HttpRequest.Builder::GET).status() == 503);
    for (String path : List.of(workflow.path(), workflow.path() + "/events", "/workflows/absent")) {
      Answer answer = alone.once(Api.DEFAULT + path, HttpRequest.Builder::GET);
      answer.isProblem(503);
      assertThat(answer.header("Retry-After")).matches("\\d+");
    }
    alone.ask("GET", "/healthz", "").is(200);
  }

  @Test
  @Tag("long")
  void eachCoordinatorInTurnMayLoseItsDataOnceTheOthersAreReady() {
    var underway = new Underway();
    for (Node node : cluster.coordinators()) {
      node.kill();
      Command.run("rm", "-rf", node.data()).exits(0);
      node.start();
      cluster.awaitReady();
    }
    underway.finish();
  }

  @Test
  @Tag("long")
  void whileOneCoordinatorIsDeadAnotherMayBeRestartedCleanlyEvenOnAnOlderCopy() {
    Node restarted = cluster.coordinators().getFirst();
    Path copy = cluster.directory().resolve("copy-before-farewell");
    restarted.kill();
    Command.run("cp", "-a", restarted.data(), copy).exits(0);
    restarted.start();
    cluster.awaitReady();
    var underway = new Underway();
    cluster.coordinators().getLast().kill();
    Api survivor = cluster.api(cluster.coordinators().get(1));
    await("the other two lead every shard")
        .until(
            () ->
                survivor.once("/readyz", HttpRequest.Builder::GET).status() == 200
                    && cluster
                        .forkline("status")
                        .printed()
                        .matches("(?s).* (\\d+) of \\1 shards have a leader.*"));

    restarted.signal("TERM");
    await("it has stopped").until(() -> !restarted.isRunning());
    Command.run("rm", "-rf", restarted.data()).exits(0);
    Command.run("mv", copy, restarted.data()).exits(0);
    restarted.start();

    underway.finish();
  }

  @Test
  @Tag("long")
  void aCoordinatorMayComeBackWithAnOlderCopyOfItsData() {
    Node old = cluster.coordinators().getFirst();
    Path copy = cluster.directory().resolve("copy");
    old.kill();
    Command.run("cp", "-a", old.data(), copy).exits(0);
    old.start();
    cluster.awaitReady();

    // Only the other two store these steps. Then one of them forgets, and the one who knows stops.
    Node absent = cluster.coordinators().get(1);
    Node knowing = cluster.coordinators().get(2);
    absent.kill();
    var underway = new Underway();
    knowing.kill();
    old.kill();
    Command.run("rm", "-rf", old.data()).exits(0);
    Command.run("mv", copy, old.data()).exits(0);
    List.of(old, absent).forEach(Node::start);
    cluster.api(old).ask("GET", "/healthz", "").is(200);
    cluster.api(absent).ask("GET", "/healthz", "").is(200);
    pause(5000);
    String path = Api.DEFAULT + underway.workflows.getFirst().path();
    assertThat(cluster.api(old).once(path, HttpRequest.Builder::GET).status()).isEqualTo(503);

    knowing.start();
    underway.finish();
  }

  @Test
  @Tag("long")
  void downAlsoStopsNodesThatWereStartedByHand() {
    var underway = new Underway();
    for (Node node : List.of(cluster.coordinators().getLast(), cluster.workers().getLast())) {
      node.kill();
      Process process = node.start();
      cluster.awaitReady();
      assertThat(process.children()).as("the process is the node itself").isEmpty();
    }
    cluster.down();
    assertThat(cluster.nodes()).noneMatch(Node::isRunning);
    cluster.down();
    cluster.up();
    underway.finish();
  }

  @Test
  @Tag("long")
  void aFirstSubmissionGets201EvenIfItsLeaderDiesMeanwhile() {
    String request = json("{runbook: '%s'}", runbook("steps: [{id: 'a', wait: '1ms'}]")).toString();
    Api steady = cluster.api(cluster.coordinators().getFirst());
    var going = new AtomicBoolean(true);
    Runnable client =
        () -> {
          while (going.get()) {
            steady.put("/workflows/" + fresh("first"), request).isCreated();
          }
        };
    var clients =
        Stream.generate(() -> CompletableFuture.runAsync(client, Thread::startVirtualThread))
            .limit(24)
            .toList();
    try {
      for (Node node : cluster.coordinators().subList(1, 3)) {
        pause(2000);
        node.kill();
        node.start();
        cluster.awaitReady();
      }
    } finally {
      going.set(false);
    }
    clients.forEach(CompletableFuture::join);
  }
}
