package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Reply.ok;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tool's password is "elastic", and its reply names a node "elasticsearch-2". */
abstract class MaskStories extends Story {
  private static final Reply NODES =
      ok("{node: 'elasticsearch-2', zone: 'b', note: '[secret]', all: [{n: 1, kind: 'elastic'}]}");

  private Tool withSecret(String fields) throws IOException {
    String name = fresh("key").replace('-', '_');
    Path secrets = Files.createDirectories(cluster.directory().resolve("config/secrets/default"));
    Files.writeString(secrets.resolve(name), "elastic");
    return tool("headers: {Authorization: '${{ secrets.%s }}'}, %s", name, fields).answers(NODES);
  }

  private String chain(Tool first, Tool second, String fields) {
    return runbook(
        "steps: [{id: 'a', tool: '%s'}, {id: 'b', tool: '%s', %s}]", first, second, fields);
  }

  private static void assertStoppedAtTheMask(JsonNode state, Tool next) {
    assertThat(state.path("error").asText()).contains("masked a secret");
    assertThat(state.toString()).doesNotContain("elastic");
    assertThat(next.calls()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "args: {node: '${{ steps.a.node }}'}",
        "args: '${{ steps.a }}'",
        "if: 'size(steps.a.node) > 0'",
        "for_each: 'steps.a.all', args: {text: 'a ${{ item.kind }}'}"
      })
  void noWriteRestsOnAMaskedValue(String fields) throws IOException {
    Tool page = write();

    assertStoppedAtTheMask(
        start(chain(withSecret("effect: 'read'"), page, fields)).ends("failed"), page);
  }

  @Test
  void theRestOfTheReplyIsReadable() throws IOException {
    Tool page = write();
    Tool nodes =
        withSecret(
            """
            effect: 'write', output: {data: '${{ body }}'},
            outcome: "body.node == 'elasticsearch-2' ? 'applied' : 'failed'"\
            """);
    String fields =
        "for_each: 'steps.a.data.all',"
            + " args: {n: '${{ item.n }}', text: '${{ steps.a.data.zone + steps.a.data.note }}'}";
    JsonNode state = start(chain(nodes, page, fields)).ends("completed");

    assertAt(state, "/steps/0/output/data/node", "'[secret]search-2'");
    assertThat(page.calls().getFirst().args()).isEqualTo(json("{n: 1, text: 'b[secret]'}"));
  }

  @Test
  void aToolsOutputCanPassOneOnButNotWorkOnIt() throws IOException {
    for (String output : new String[] {"body.node", "body.node.upperAscii()"}) {
      Tool page = write();
      Tool nodes = withSecret("effect: 'read', output: '" + output + "'");

      assertStoppedAtTheMask(
          start(chain(nodes, page, "args: {node: '${{ steps.a }}'}")).ends("failed"), page);
    }
  }

  @Test
  void noneIsEverGuessed() throws IOException {
    Tool logs = read();
    String runbook = chain(withSecret("effect: 'read'"), logs, "args: {n: '${{ steps.a.node }}'}");
    for (int run = 0; run < 8; run++) {
      assertStoppedAtTheMask(start(runbook).ends("failed"), logs);
    }
  }

  @Test
  void itStaysMaskedForWhoeverSharesTheWriteOrResumesTheWorkflow() throws IOException {
    Tool ticket = withSecret("effect: 'write'");
    Tool page = write();
    String runbook =
        runbook(
            """
            steps: [{id: 'a', tool: '%s', idempotency_key: 'one', idempotency_window: '1h'},
                    {id: 'b', tool: '%s', args: {node: '${{ steps.a.node }}'}}]\
            """,
            ticket, page);
    start(runbook).ends("failed");
    Workflow sharing = start(runbook);
    assertStoppedAtTheMask(sharing.ends("failed"), page);

    JsonNode resumed = api.post(sharing.path() + "/resume", "").is(200, 201).json();
    assertStoppedAtTheMask(new Workflow(api, resumed.path("id").asText()).ends("failed"), page);
    assertThat(ticket.calls()).hasSize(1);
  }
}
