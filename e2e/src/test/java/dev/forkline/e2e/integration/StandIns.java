package dev.forkline.e2e.integration;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.e2e.integration.Stub.Answer;
import dev.forkline.e2e.integration.Stub.Call;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Loki, PagerDuty and Slack as their documentation describes them. They are not the real ones. */
final class StandIns {
  static final String SLACK_TOKEN = "stand-in-slack-7f3a9c1e5b";
  static final String ROUTING_KEY = "standin0pagerduty0key0d41c8a6e2f";

  static final String API_KEY = "stand-in-pagerduty-api-key";

  /** A status with which a gateway answers, and passes nothing on. */
  static final int UNDELIVERED = 502;

  /** Slack's errors for its next calls. */
  final ConcurrentLinkedQueue<String> slackErrors = new ConcurrentLinkedQueue<>();

  /** PagerDuty's statuses for its next calls. */
  final ConcurrentLinkedQueue<Integer> pagerFaults = new ConcurrentLinkedQueue<>();

  /** Follows each of Loki's lines. */
  volatile String logPadding = "";

  final Set<String> openAlerts = ConcurrentHashMap.newKeySet();

  /** A key for each time that someone was woken. */
  final List<String> pages = new CopyOnWriteArrayList<>();

  private final List<JsonNode> firstTriggers = new CopyOnWriteArrayList<>();
  private final List<JsonNode> slackMetadata = new CopyOnWriteArrayList<>();

  Answer loki(Call call) {
    Matcher query =
        Pattern.compile("\\{pod=\"([a-z0-9-]+)\"} \\|= \"error\"").matcher(call.parameter("query"));
    if (!is(call, "GET", "/loki/api/v1/query_range")
        || !query.matches()
        || !Instant.parse(call.parameter("start")).isBefore(Instant.parse(call.parameter("end")))
        || Integer.parseInt(call.parameter("limit")) > 5000) {
      return new Answer(400, "parse error");
    }
    return Answer.json(
        200,
        """
        {'status': 'success', 'data': {'resultType': 'streams', 'stats': {'summary': {'execTime': 0.0132}},
          'result': [{'stream': {'pod': '%1$s'}, 'values': [['1893456000000000000', 'error in %1$s%2$s']]}]}}
        """
            .formatted(query.group(1), logPadding));
  }

  Answer pagerDuty(Call call) {
    if (is(call, "GET", "/incidents")) {
      return incidents(call);
    }
    JsonNode event = call.json();
    String key = event.path("dedup_key").asText();
    int fault = requireNonNullElse(pagerFaults.poll(), 0);
    if (fault == 429 || fault == UNDELIVERED) {
      return new Answer(fault, "");
    }
    if (!is(call, "POST", "/v2/enqueue") || call.body().length() > 512_000 || !isValid(event)) {
      return Answer.json(400, "{'status': 'invalid event', 'message': 'Event object is invalid'}");
    }
    if (event.path("event_action").asText().equals("resolve")) {
      openAlerts.remove(key);
    } else if (openAlerts.add(key)) {
      pages.add(key);
      firstTriggers.add(event);
    }
    ObjectNode reply = Site.json("{'status': 'success', 'message': 'Event processed'}").deepCopy();
    return fault != 0
        ? new Answer(fault, "Internal Server Error")
        : new Answer(202, reply.put("dedup_key", key).toString());
  }

  private Answer incidents(Call call) {
    if (!call.header("Authorization").equals("Token token=" + API_KEY)) {
      return new Answer(401, "");
    }
    boolean withEntries = call.parameter("include%5B%5D").equals("first_trigger_log_entries");
    ObjectNode reply = Site.json("{'incidents': []}").deepCopy();
    for (JsonNode event : firstTriggers.reversed()) {
      if (event.path("dedup_key").asText().equals(call.parameter("incident_key"))) {
        ObjectNode incident = reply.withArrayProperty("incidents").addObject().put("id", "P1");
        ObjectNode entry = incident.putObject("first_trigger_log_entry");
        if (withEntries) {
          entry.putObject("channel").set("details", event.at("/payload/custom_details"));
        }
      }
    }
    return new Answer(200, reply.toString());
  }

  private static boolean isValid(JsonNode event) {
    return event.path("routing_key").asText().equals(ROUTING_KEY)
        && event.path("event_action").asText().matches("trigger|acknowledge|resolve")
        && event.path("dedup_key").asText().length() <= 255
        && event.at("/payload/summary").asText().matches("(?s).{1,1024}")
        && event.at("/payload/source").isTextual()
        && event.at("/payload/severity").asText().matches("critical|error|warning|info");
  }

  Answer slack(Call call) {
    if (is(call, "GET", "/api/conversations.history")) {
      return slackHistory(call);
    }
    String error;
    if (!is(call, "POST", "/api/chat.postMessage")) {
      error = "unknown_method";
    } else if (!call.header("Authorization").equals("Bearer " + SLACK_TOKEN)) {
      error = "invalid_auth";
    } else if (!call.json().path("channel").asText().matches("#.+|C1")) {
      error = "channel_not_found";
    } else {
      error = slackErrors.poll();
      if (error == null || error.equals("internal_error")) {
        slackMetadata.add(call.json().path("metadata"));
      }
    }
    return error == null
        ? Answer.json(200, "{'ok': true, 'channel': 'C1', 'ts': '1893456000.000200'}")
        : Answer.json(200, "{'ok': false, 'error': '%s'}".formatted(error));
  }

  private Answer slackHistory(Call call) {
    if (!call.parameter("channel").equals("C1")) {
      return Answer.json(200, "{'ok': false, 'error': 'channel_not_found'}");
    }
    boolean withPayloads = call.parameter("include_all_metadata").equals("true");
    List<String> messages =
        slackMetadata.stream()
            .map(
                it ->
                    "{'ts': '1893456000.000200', 'metadata': %s}"
                        .formatted(withPayloads ? it : "{}"))
            .toList();
    return Answer.json(200, "{'ok': true, 'messages': %s}".formatted(messages));
  }

  private static boolean is(Call call, String method, String path) {
    return call.method().equals(method) && call.target().getPath().equals(path);
  }
}
