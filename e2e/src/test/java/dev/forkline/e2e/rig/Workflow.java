package dev.forkline.e2e.rig;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;

/** One workflow, as a client follows it. */
public record Workflow(Api api, String id) {
  private static final Set<String> ENDED = Set.of("completed", "failed", "cancelled");

  public String path() {
    return "/workflows/" + id;
  }

  public JsonNode state() {
    return api.get(path()).is(200).json();
  }

  /** The state once it has stopped running, which must be with this status. */
  public JsonNode stops(String status) {
    JsonNode state =
        Patience.await(id + " stops running")
            .until(
                () -> api.get(path() + "?wait=30s").is(200).json(),
                seen -> !status(seen).equals("running"));
    assertThat(status(state)).as("%s", state).isEqualTo(status);
    return state;
  }

  /** The state once it has ended, whatever it has waited for on the way. */
  public JsonNode ends(String status) {
    JsonNode state =
        Patience.await(id + " ends")
            .until(
                () -> api.get(path() + "?wait=30s").is(200).json(),
                seen -> ENDED.contains(status(seen)));
    assertThat(status(state)).as("%s", state).isEqualTo(status);
    return state;
  }

  /** Waits until it shows a doubt, whatever it has waited for on the way. */
  public Workflow entersDoubt() {
    Patience.await(id + " is in doubt").until(this::state, state -> state.has("in_doubt"));
    return this;
  }

  public JsonNode commits(int steps) {
    return Patience.await(id + " commits " + steps + " steps")
        .until(this::state, state -> state.path("steps").size() >= steps);
  }

  public JsonNode cancel() {
    return api.post(path() + "/cancel", "").is(200).json();
  }

  /** Settles the doubt that the workflow now shows, with these further fields. */
  public Answer resolve(String fields) {
    JsonNode doubt = stops("in_doubt").path("in_doubt");
    return api.post(
        path() + "/resolve",
        Terse.json("{step: %s, attempt: %s, %s}", doubt.get("step"), doubt.get("attempt"), fields));
  }

  public static String status(JsonNode state) {
    return state.path("status").asText();
  }
}
