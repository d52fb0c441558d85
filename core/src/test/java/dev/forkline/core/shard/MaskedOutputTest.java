package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.Masks;
import org.junit.jupiter.api.Test;

class MaskedOutputTest {
  @Test
  void aNewLeaderKnowsWhichValuesWereMasked() {
    var story =
        new Story(
            """
            steps:
              - {id: look, tool: logs}
              - {id: pause, wait: 1s}
              - {id: tell, tool: chat, args: {note: "${{ steps.look.note }}"}}
              - {id: wake, tool: page, args: {node: "${{ steps.look.node }}"}}
            """);
    byte[] reply = Story.json("{'node':'elastic-2','note':'[secret]-2'}").bytes();
    Json masked = Json.trusted(Masks.apply(reply, text -> text.replace("elastic", Masks.TEXT)));
    story.submit("a");
    story.end(story.reads.getFirst(), new Outcome.Succeeded(masked, null));
    story.failOver();
    story.pass(1000);
    story.endWrite(Story.success("{}"));

    assertThat(story.writtenArgs()).containsExactly("{'note':'[secret]-2'}");
    assertThat(story.get("a").steps().getLast().error()).contains("masked a secret");
  }
}
