package dev.forkline.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.clients.Admin;
import dev.forkline.faults.clients.Api;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.tools.ToolServer;
import dev.forkline.faults.workload.SiteWrite;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Does all that might stir a restored cluster to write, and decides for only some workflows. The
 * old cluster went on long after the backup, so any other write is a repeat.
 */
final class RestoreDrill {
  private static final long WATCH_MILLIS = 8000;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final String namespace;
  private final String workflows;
  private final Recorder recorder;
  private final Map<String, Integer> bodiesByKey = new ConcurrentHashMap<>();
  private final Set<String> decided = ConcurrentHashMap.newKeySet();
  private volatile boolean written;

  RestoreDrill(String namespace, Recorder recorder) {
    this.namespace = namespace;
    this.workflows = "/v1/namespaces/" + namespace + "/workflows/";
    this.recorder = recorder;
  }

  void onOldWrite(ToolServer.Arrival write) {
    bodiesByKey.put(write.key(), write.body().hashCode());
  }

  void onRestoredWrite(ToolServer.Arrival write) {
    recorder.probe(
        Rule.RESTORE_HOLDS_WRITES, decided.contains(write.workflow()), write + " arrived");
    int body = write.body().hashCode();
    recorder.probe(
        Rule.RESTORE_RENEWS_KEYS,
        bodiesByKey.getOrDefault(write.key(), body) == body,
        write + " had another body in the old cluster");
    written = true;
  }

  void run(Api api) {
    api.insist("POST", "/v1/restored-tokens/keep", JsonNodeFactory.instance.objectNode());
    api.insist("DELETE", "/v1/cluster/hold", NullNode.instance);
    new Admin(api, namespace, recorder).releaseAll();
    for (JsonNode failed : list(api, "failed&limit=20")) {
      // The record knows only of first resumes.
      if (!WorkflowIds.isResumed(failed.path("id").asText())) {
        api.send(api.anyNode(), "POST", pathOf(failed) + "/resume", Json.object());
      }
    }
    for (JsonNode waiting : list(api, "waiting&limit=1000")) {
      var step = Json.object().set("step", waiting.at("/waiting/step"));
      api.send(api.anyNode(), "POST", pathOf(waiting) + "/approve", step);
    }
    Clock.sleep(WATCH_MILLIS);

    List<JsonNode> doubts = list(api, "in_doubt&limit=1000");
    doubts.forEach(
        row ->
            recorder.probe(
                Rule.RESTORE_HOLDS_WRITES,
                row.path("in_doubt").has("restored"),
                row + " is in doubt"));
    for (int i = 0; i < doubts.size(); i += 2) {
      sendOn(api, doubts.get(i));
    }
    if (!doubts.isEmpty()) {
      recorder.probe(
          Rule.ALL_FINISH, Clock.await(PATIENCE, () -> written), "a write after a person's word");
      Clock.sleep(WATCH_MILLIS / 2);
    }
  }

  /** It may be refused, if the word for another who shares its key has settled it. */
  void sendOn(Api api, JsonNode row) {
    JsonNode doubt = row.path("in_doubt");
    String id = row.path("id").asText();
    boolean first = decided.add(id); // Its later writes go, even if this one is another workflow's.
    decided.add(doubt.path("shared_from").asText(id));
    ObjectNode word = Json.object().put("outcome", "not_applied").put("send_rest", true);
    word.put("step", doubt.path("step").asText()).put("attempt", doubt.path("attempt").asInt());
    if (doubt.has("index")) {
      word.set("index", doubt.get("index"));
    }
    int status = api.send(api.anyNode(), "POST", pathOf(row) + "/resolve", word).status();
    if (first && status == 409 && doubt.has("shared_from")) {
      decided.remove(id);
    }
  }

  private List<JsonNode> list(Api api, String query) {
    return api.insist("GET", "/v1/workflows?status=" + query, NullNode.instance)
        .path("workflows")
        .valueStream()
        .filter(row -> row.path("namespace").asText().equals(namespace))
        // The tools' server would not see their writes.
        .filter(row -> !row.path("id").asText().startsWith(SiteWrite.RUNBOOK))
        .toList();
  }

  private String pathOf(JsonNode row) {
    return workflows + row.path("id").asText();
  }
}
