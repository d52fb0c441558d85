package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Reply.ok;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped job-failed example, against stand-ins for Kubernetes and Slack. */
abstract class JobFailedStories extends Story {
  private static final Path EXAMPLES = Path.of("../examples");

  @TempDir Path files;

  @Test
  void itReportsWhatItCanAndItsRunsReplayAsTests() throws IOException {
    Tool job =
        standIn(
            ok("{status: {conditions: [{type: 'Failed', status: 'True', reason: 'Backoff'}]}}"),
            new Reply(
                404, Map.of(), "{\"kind\": \"Status\", \"details\": {\"name\": \"invoices\"}}"));
    Tool pods = standIn(ok("{items: [%s, %s]}", pod("a"), pod("b")));
    Tool logs =
        tools
            .tool(fresh("tool"))
            .answers(
                call ->
                    call.path().contains("/pods/a/")
                        ? Reply.status(404)
                        : Reply.text("{\"level\":\"error\",\"msg\":\"locked\"}\nexit 1\n"));
    Tool slack = standIn(ok("{}"));
    String definitions = Files.readString(EXAMPLES.resolve("tools/kubernetes-jobs.yaml"));
    for (Tool tool : List.of(job, pods, logs)) {
      definitions = definitions.replaceFirst("https://kubernetes.example:6443", tool.url());
    }
    Files.writeString(
        files.resolve("tools.yaml"),
        definitions.replaceAll("tls: .*\n", "")
            + "---\n{kind: tool, name: slack, effect: write, url: '%s'}".formatted(slack.url()));
    Files.copy(EXAMPLES.resolve("runbooks/job-failed.yaml"), files.resolve("runbook.yaml"));
    cluster.forkline("apply", files).exits(0);

    String request = "input: {namespace: 'shop', job: 'invoices'}, mode: 'parallel'";
    Workflow failed = start("job-failed", request);
    assertAt(failed.ends("completed"), "/output", "{posted: true}");
    Workflow deleted = start("job-failed", request);
    assertAt(deleted.ends("completed"), "/output", "{posted: false}");

    assertThat(slack.calls()).hasSize(1);
    assertThat(slack.calls().getFirst().args().path("text").asText())
        .isEqualTo("Job shop/invoices failed: Backoff\nb: locked\na: no log (HTTP 404)");
    for (Workflow each : List.of(failed, deleted)) {
      cluster
          .forkline("test", "--record", each.id(), files.resolve(each.id() + ".test.yaml"))
          .exits(0);
    }
  }

  private Tool standIn(Reply... replies) {
    return tools.tool(fresh("tool")).answers(replies);
  }

  private static String pod(String name) {
    return "{metadata: {name: '%s', creationTimestamp: '2027-01-15T08:00:00Z'}}".formatted(name);
  }
}
