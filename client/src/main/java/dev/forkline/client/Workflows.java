package dev.forkline.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The workflows of one namespace. Each method returns a workflow's state, as the API gives it, and
 * is safe to repeat: an id, a step or an attempt names what it is to change.
 */
public final class Workflows {
  /** Short, because a connection that died silently looks like a quiet workflow until then. */
  private static final Duration POLL = Duration.ofSeconds(10);

  /** A group's doubts can change while its status does not. */
  private static final Duration POLL_OF_DOUBTS = Duration.ofSeconds(1);

  private static final int MAX_PAGE = 1000;
  private static final Set<String> ENDED = Set.of("completed", "failed", "cancelled");

  private final Cluster cluster;
  private final Request all;
  private final Request locks;

  Workflows(Cluster cluster, String namespace) {
    this.cluster = cluster;
    this.all = Request.to("namespaces", namespace, "workflows");
    this.locks = Request.to("namespaces", namespace, "locks");
  }

  /** Whether this state is a workflow's last. */
  public static boolean hasEnded(JsonNode state) {
    return ENDED.contains(state.path("status").asText());
  }

  /** Starts a workflow, unless this very request has started it before. */
  public JsonNode submit(String id, String runbook, JsonNode input) throws InterruptedException {
    return submit(id, object().put("runbook", runbook).set("input", input));
  }

  /**
   * The same with a whole submission, which may hold {@code mode}, {@code priority}, {@code
   * labels}, {@code version} and {@code dry_run}.
   */
  public JsonNode submit(String id, ObjectNode submission) throws InterruptedException {
    return cluster.send(all.under(id).put(submission));
  }

  /** Submits it and {@link #await}s it, which for a short workflow takes one request. */
  public JsonNode run(String id, String runbook, JsonNode input) throws InterruptedException {
    return run(id, object().put("runbook", runbook).set("input", input));
  }

  /** The same with a whole submission. */
  public JsonNode run(String id, ObjectNode submission) throws InterruptedException {
    JsonNode state = cluster.send(all.under(id).put(submission).heldFor(POLL));
    return state.path("status").asText().equals("running") ? await(id) : state;
  }

  /**
   * Says that this submission may follow within a minute, so that its first reads can start. The
   * runbook must have {@code prepare: true}. There is no workflow yet, and so no state.
   */
  public void prepare(String id, String runbook, JsonNode input) throws InterruptedException {
    prepare(id, object().put("runbook", runbook).set("input", input));
  }

  /** The same with a whole submission. */
  public void prepare(String id, ObjectNode submission) throws InterruptedException {
    cluster.send(all.under(id, "preparation").put(submission));
  }

  /** The list's rows of at most so many workflows that have all these labels, in its order. */
  public List<JsonNode> find(Map<String, String> labels, int limit) throws InterruptedException {
    Request query = all;
    for (var label : labels.entrySet()) {
      query = query.with("label", label.getKey() + "=" + label.getValue());
    }
    var rows = new ArrayList<JsonNode>();
    String next = null;
    do {
      JsonNode page =
          cluster.send(
              query.with("limit", Math.min(limit - rows.size(), MAX_PAGE)).with("cursor", next));
      page.path("workflows").forEach(rows::add);
      next = page.path("next").textValue();
    } while (next != null && rows.size() < limit);
    return rows;
  }

  public JsonNode get(String id) throws InterruptedException {
    return cluster.send(all.under(id));
  }

  /** Waits until the workflow is not {@code running}: it has ended, waits, or is in doubt. */
  public JsonNode await(String id) throws InterruptedException {
    JsonNode state;
    do {
      state = cluster.send(poll(id, POLL));
    } while (state.path("status").asText().equals("running"));
    return state;
  }

  /**
   * Shows the state now and after changes, until the workflow ends or the watcher returns false.
   */
  public JsonNode watch(String id, Predicate<JsonNode> watcher) throws InterruptedException {
    JsonNode state = get(id);
    while (watcher.test(state) && !hasEnded(state)) {
      Request change =
          poll(id, state.has("doubts") ? POLL_OF_DOUBTS : POLL)
              .with("after", state.path("steps").size())
              .with("from", state.path("steps").size())
              .with("while", state.path("status").asText());
      JsonNode shown = state;
      while (state.equals(shown)) {
        state = withEarlierSteps(cluster.send(change), shown);
      }
    }
    return state;
  }

  /** An answer leaves out the steps that the asker has, unless its node is of the first release. */
  private static JsonNode withEarlierSteps(JsonNode answer, JsonNode earlier) {
    if (answer instanceof ObjectNode state && state.remove("steps_from") != null) {
      ArrayNode steps = state.arrayNode();
      earlier.path("steps").forEach(steps::add);
      state.path("steps").forEach(steps::add);
      state.set("steps", steps);
    }
    return answer;
  }

  public JsonNode cancel(String id) throws InterruptedException {
    return act(id, "cancel", object());
  }

  /** Cancels it, and has it undo its writes. It goes on running until that is over. */
  public JsonNode cancelAndUndo(String id) throws InterruptedException {
    return act(id, "cancel", object().put("undo", true));
  }

  /** Says that a write in doubt took effect, with this output. */
  public JsonNode resolveApplied(String id, String step, int attempt, JsonNode output)
      throws InterruptedException {
    return act(id, "resolve", verdict(step, attempt, "applied").set("output", output));
  }

  /** The same for a doubt as a state lists it, which may be an item of an {@code at_once}. */
  public JsonNode resolveApplied(String id, JsonNode doubt, JsonNode output)
      throws InterruptedException {
    return act(id, "resolve", verdict(doubt, "applied").set("output", output));
  }

  /** Says that a write in doubt took no effect, so that it is sent again. */
  public JsonNode resolveNotApplied(String id, String step, int attempt, boolean force)
      throws InterruptedException {
    return act(id, "resolve", verdict(step, attempt, "not_applied").put("force", force));
  }

  /** The same for a doubt as a state lists it. */
  public JsonNode resolveNotApplied(String id, JsonNode doubt, boolean force)
      throws InterruptedException {
    return act(id, "resolve", verdict(doubt, "not_applied").put("force", force));
  }

  /**
   * Has it sent again under a new {@code Idempotency-Key}, for a tool that repeats a stored error.
   * That is refused unless the doubt has {@code sender_stopped}.
   */
  public JsonNode resolveWithNewKey(String id, JsonNode doubt) throws InterruptedException {
    return act(id, "resolve", verdict(doubt, "not_applied").put("new_key", true));
  }

  /** Settles a doubt with a whole request, which may hold {@code send_rest}. */
  public JsonNode resolve(String id, ObjectNode verdict) throws InterruptedException {
    return act(id, "resolve", verdict);
  }

  /** Approves or refuses the step that waits for a person. */
  public JsonNode decide(String id, String step, boolean approved, String comment)
      throws InterruptedException {
    return act(
        id, approved ? "approve" : "refuse", object().put("step", step).put("comment", comment));
  }

  /** Gives a signal step its output, also ahead of its turn. The answer holds no state. */
  public void signal(String id, String step, JsonNode body) throws InterruptedException {
    cluster.send(all.under(id, "signals", step).post(body).safeToRepeat());
  }

  /** Starts a failed workflow again at its failed step. The state is that of the new workflow. */
  public JsonNode resume(String id) throws InterruptedException {
    return act(id, "resume", object());
  }

  /** Not a state: the {@code holder} of a runbook's lock, and how many are {@code waiting}. */
  public JsonNode lock(String key) throws InterruptedException {
    return cluster.send(locks.with("key", key));
  }

  private Request poll(String id, Duration wait) {
    return all.under(id).with("wait", wait.toSeconds() + "s").heldFor(wait);
  }

  private JsonNode act(String id, String action, JsonNode body) throws InterruptedException {
    return cluster.send(all.under(id, action).post(body).safeToRepeat());
  }

  private static ObjectNode verdict(JsonNode doubt, String outcome) {
    ObjectNode verdict =
        verdict(doubt.path("step").asText(), doubt.path("attempt").asInt(), outcome);
    return doubt.has("index") ? verdict.set("index", doubt.get("index")) : verdict;
  }

  private static ObjectNode verdict(String step, int attempt, String outcome) {
    return object().put("step", step).put("attempt", attempt).put("outcome", outcome);
  }

  private static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }
}
