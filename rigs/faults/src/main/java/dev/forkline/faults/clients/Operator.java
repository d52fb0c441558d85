package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.tools.Canary;
import dev.forkline.faults.tools.World;
import dev.forkline.faults.workload.Runbook;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.stream.Stream;

/** The person who sees one workflow through: submits, watches, approves, resolves and resumes. */
final class Operator {
  private static final int WAIT_MILLIS = 3000;

  /** A sender on a machine that is gone can never be proved to have stopped. */
  private static final Duration FORCE_AFTER = Duration.ofSeconds(60);

  private final Client client;
  private final World world;
  private final Canary canary;
  private final ExecutorService threads;
  private final SplittableRandom random;
  private final Map<String, Long> doubtsSince = new HashMap<>();

  Operator(
      Client client, World world, Canary canary, ExecutorService threads, SplittableRandom random) {
    this.client = client;
    this.world = world;
    this.canary = canary;
    this.threads = threads;
    this.random = random;
  }

  /** Returns the ids of the workflows that it started. */
  List<String> run(String id, ObjectNode submission) {
    if (submission.path("runbook").asText().equals(Runbook.FORESEE.name())) {
      prepare(id, submission);
      if (chance(15)) {
        return List.of();
      }
    }
    if (!client.insist(id, Ask.SUBMIT, submission).succeeded()) {
      return List.of();
    }
    meddle(id, submission);
    boolean failed = follow(id).equals("failed");
    String resumed = WorkflowIds.resumed(id);
    if (failed && chance(50) && client.insist(resumed, Ask.RESUME, Json.object()).succeeded()) {
      follow(resumed);
      return List.of(id, resumed);
    }
    return List.of(id);
  }

  /** Some are for another input. The submission meets the calls at every stage. */
  private void prepare(String id, ObjectNode submission) {
    var body = submission.deepCopy();
    if (chance(10)) {
      body.withObjectProperty("input").put("big", 7);
    }
    client.ask(id, Ask.PREPARE, body);
    Clock.sleep(random.nextLong(chance(50) ? 300 : 3000));
    client.read(id, Ask.PEEK);
  }

  private void meddle(String id, ObjectNode submission) {
    if (chance(15)) {
      threads.execute(() -> client.watch(id));
    }
    if (chance(8)) {
      var reordered = Json.object();
      Stream.of("input", "labels", "mode", "runbook")
          .filter(field -> !field.equals("labels") || submission.has(field))
          .forEach(field -> reordered.set(field, submission.get(field)));
      later(() -> client.insist(id, Ask.REPEAT, reordered));
    }
    if (chance(4)) {
      var other = submission.deepCopy();
      other.withObjectProperty("input").put("big", 7);
      later(() -> client.insist(id, Ask.CONFLICT, other));
    }
    if (chance(5)) {
      later(() -> client.insist(id, Ask.CANCEL, Json.object()));
    }
    if (chance(5)) {
      later(() -> client.read(id, Ask.TIMELINE));
    }
    if (Runbook.named(submission.path("runbook").asText()).locks() && chance(40)) {
      later(() -> client.insist(id, Ask.CANCEL, Json.object().put("undo", true)));
    }
  }

  /**
   * Returns the status that the workflow ended with, "undone" if it undid anything, or nothing if
   * it was not seen to end.
   */
  private String follow(String id) {
    boolean stepByStep = chance(15);
    int shown = 0;
    int idle = 0;
    while (!client.isStopped()) {
      var wait = Json.object().put("wait_ms", WAIT_MILLIS);
      Exchange state = client.insist(id, Ask.GET, stepByStep ? wait.put("after", shown) : wait);
      if (!state.succeeded()) {
        break;
      }
      if (state.showsEnd()) {
        client.read(id, Ask.GET); // Most likely at another node, which must know as much.
        return state.body().path("undone").isEmpty() ? state.workflowStatus() : "undone";
      }
      idle = state.steps().size() > shown ? 0 : idle + 1;
      shown = state.steps().size();
      attend(id, state.body(), idle);
    }
    return "";
  }

  private void attend(String id, JsonNode state, int idle) {
    JsonNode waiting = state.path("waiting");
    if (state.has("in_doubt")) {
      JsonNode doubts = state.path("doubts");
      resolve(
          id,
          doubts.size() > 1 ? doubts.get(random.nextInt(doubts.size())) : state.path("in_doubt"));
      Client.backOff(idle + 1);
    } else if (waiting.path("for").asText().equals("approval")) {
      if (waiting.has("until") && chance(40)) {
        Clock.sleep(random.nextLong(500, 2000)); // Races the time-out, and the deadline.
      }
      client.ask(
          id,
          chance(5) ? Ask.REFUSE : Ask.APPROVE,
          Json.object().put("step", waiting.path("step").asText()));
    } else if (!waiting.isMissingNode()) {
      Clock.sleep(200);
    }
  }

  private void resolve(String id, JsonNode doubt) {
    String step = doubt.path("step").asText();
    String sender = doubt.path("shared_from").asText(id);
    int attempt = doubt.path("attempt").asInt();
    var request = Json.object().put("sender", sender).put("step", step).put("attempt", attempt);
    Integer index = doubt.has("index") ? Integer.valueOf(doubt.path("index").asInt()) : null;
    if (index != null) {
      request.put("index", index);
    }
    String write = World.nameOf(step, index);
    if (chance(20)) {
      client.ask(
          id,
          Ask.MISRESOLVE,
          request.deepCopy().put("attempt", attempt + 1000).put("outcome", "applied"));
    }
    Clock.sleep(random.nextLong(700, 1200)); // Lets a late reply race the resolve.
    if (!canary.awaitCaughtUp()) {
      return;
    }
    long since =
        doubtsSince.computeIfAbsent(sender + " " + write + " " + attempt, _ -> Clock.now());
    Optional<JsonNode> effect = world.effect(sender, write);
    if (effect.isPresent()) {
      client.ask(id, Ask.RESOLVE, request.put("outcome", "applied").set("output", effect.get()));
    } else if (doubt.path("sender_stopped").asBoolean()) {
      client.ask(id, Ask.RESOLVE, request.put("outcome", "not_applied"));
    } else if (Clock.now() - since > Clock.micros(FORCE_AFTER)) {
      client.ask(id, Ask.RESOLVE, request.put("outcome", "not_applied").put("force", true));
    }
  }

  private void later(Runnable action) {
    long delay = random.nextLong(1500);
    threads.execute(
        () -> {
          Clock.sleep(delay);
          action.run();
        });
  }

  private boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }
}
