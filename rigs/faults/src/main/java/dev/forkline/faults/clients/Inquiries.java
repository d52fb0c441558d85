package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.tools.InquiryTools;
import dev.forkline.faults.workload.Inquiry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs {@link Inquiry} all through a run, and holds each workflow against its steps written out.
 */
public record Inquiries(Api api, String namespace, InquiryTools tools, Recorder recorder) {
  public void run(String toolServer, Duration duration) {
    String home = "/v1/namespaces/" + namespace + "-" + Inquiry.NAME;
    new SideLoad(api, home, recorder)
        .run(
            Inquiry.documents(toolServer),
            duration,
            number -> follow(home, Inquiry.NAME + "-" + number));
  }

  private void follow(String home, String id) {
    JsonNode state =
        api.runToEnd(home + "/workflows/" + id, Json.object().put("runbook", Inquiry.NAME));
    int rounds = Math.min(Inquiry.roundsWanted(id), Inquiry.MOST_ROUNDS);
    var entries = new ArrayList<String>();
    for (int round = 0; round < rounds; round++) {
      entries.add("dig.%1$d.turn.think %1$d".formatted(round));
      entries.add("dig.%1$d.turn.note %1$d".formatted(round));
    }
    entries.add("tell " + rounds);
    List<String> shown =
        state
            .path("steps")
            .valueStream()
            .map(step -> step.path("id").asText() + " " + step.at("/args/n"))
            .toList();
    List<String> notes = tools.notesOf(id);
    recorder.probe(
        Rule.BLOCKS_RUN_AS_WRITTEN,
        state.path("status").asText().equals("completed")
            && shown.equals(entries)
            && notes.equals(IntStream.rangeClosed(0, rounds).mapToObj(Integer::toString).toList()),
        "it noted " + notes + ": " + state);
  }
}
