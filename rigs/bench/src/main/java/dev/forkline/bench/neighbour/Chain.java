package dev.forkline.bench.neighbour;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A runbook of reads and then a write. Each needs the reply before it, which nobody can guess. */
record Chain(int reads, int stepMillis) {
  private static final int REPLY_BYTES = 500;

  void define(Tenant tenant) throws IOException {
    var url = tenant.tools.url(200, REPLY_BYTES, stepMillis);
    tenant.defineTool("read", "read", url);
    tenant.defineTool("write", "write", url);
    List<Map<String, Object>> steps = new ArrayList<>();
    for (int i = 0; i <= reads; i++) {
      var tool = i < reads ? "read" : "write";
      steps.add(Map.of("id", "s" + i, "tool", tool, "args", Map.of("tag", tag(i))));
    }
    tenant.defineRunbook(steps, null);
  }

  /** The argument of step {@code s<step>}. */
  static String tag(int step) {
    return step == 0 ? "${{ workflow.id }}" : "${{ steps.s" + (step - 1) + ".tag }}+";
  }

  Ending serialRun(String id) {
    return serialRun(id, reads + 1, REPLY_BYTES);
  }

  static Ending serialRun(String id, int steps, int replyBytes) {
    return Ending.completed(
        IntStream.range(0, steps)
            .mapToObj(i -> Ending.Step.completed(Series.of(replyBytes).reply(id + "+".repeat(i))))
            .toList());
  }

  double toolSeconds() {
    return (reads + 1) * stepMillis / 1e3;
  }
}
