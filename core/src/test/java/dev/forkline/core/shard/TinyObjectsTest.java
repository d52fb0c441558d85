package dev.forkline.core.shard;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.SmallJvm;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As plain trees, values of tiny objects take forty times their text. A leader makes few such. */
@Tag("long")
class TinyObjectsTest {
  @ParameterizedTest
  @ValueSource(strings = {"a large input", "many small outputs"})
  void theyFitASmallHeap(String kind) throws IOException {
    assertThat(SmallJvm.run(64, TinyObjectsTest.class, kind)).contains("It has ended.");
  }

  static void main(String[] kind) {
    if (kind[0].equals("a large input")) {
      largeInput();
    } else {
      manySmallOutputs();
    }
    System.out.println("It has ended.");
  }

  private static void largeInput() {
    var story =
        new Story(
            """
            inputs: {v: list}
            steps: [{id: act, tool: page, args: {v: '${{ input.v }}'}, idempotency_key: k, idempotency_window: 1h}]
            """);
    Json input = Json.parse(("{'v':" + objects(16_000) + "}").replace('\'', '"'));
    story.ask(
        new Request.Submit(Story.key("a"), "story", input, Mode.SPECULATIVE, false, "test", null));
    story.endWrite(Story.success("{}"));
    assertThat(story.writes.getFirst().call().args()).isEqualTo(input);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  private static void manySmallOutputs() {
    String steps =
        IntStream.rangeClosed(0, 100)
            .mapToObj("{id: s%d, tool: logs}"::formatted)
            .collect(joining(", "));
    var story = new Story("steps: [" + steps + "]\noutput: ${{ [steps][0].s99 }}");
    story.stage.planning = false;
    for (int workflow = 0; workflow < 25; workflow++) {
      story.submit("w" + workflow);
      for (int step = 0; step < 100; step++) {
        story.reply("s" + step, objects(10));
      }
    }
    story.reply("s100", "0");
    assertThat(((Phase.Ended) story.get("w24").progress().phase()).output())
        .isEqualTo(Story.json(objects(10)));
  }

  private static String objects(int count) {
    String item = "{'a':".repeat(20) + "{}" + "}".repeat(20);
    return "[" + (item + ",").repeat(count) + "0]";
  }
}
