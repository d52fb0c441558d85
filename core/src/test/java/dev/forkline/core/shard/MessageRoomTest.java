package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workflows that were accepted while they were small come to approvals with long messages. */
class MessageRoomTest {
  private static final int ROOM_BYTES = 100_000;
  private static final String LONG = "x".repeat(10_000);
  private static final List<String> IDS = IntStream.range(0, 40).mapToObj(i -> "w" + i).toList();

  private static Story crowd(String header, String message) {
    var story =
        new Story(
            header
                + """
                steps:
                  - {id: nap, wait: 1s}
                  - {id: ok, approval: {message: "${{ input.text }}", timeout: 1m}}
                """);
    story.stage.messageBytes = ROOM_BYTES;
    story.failOver();
    IDS.forEach(id -> story.ask(Story.submission(id, "{'text':'%s'}".formatted(message))));
    story.pass(1000);
    story.workAside();
    return story;
  }

  private static List<String> asking(Story story, String message) {
    return IDS.stream()
        .filter(
            id ->
                story.get(id).progress().phase() instanceof Phase.Approving it
                    && it.message().equals(message))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyThoseThatFitAreShownAndEachIsInTheEnd(boolean elections) {
    Story story = crowd("", LONG);

    for (int approved = 0; approved < IDS.size(); approved++) {
      if (elections) {
        story.failOver();
      }
      story.workAside();
      List<String> shown = asking(story, LONG);
      assertThat(shown).hasSizeBetween(1, ROOM_BYTES / LONG.length());
      story.ask(new Request.Decide(Story.key(shown.getLast()), "ok", true, "", "ana"));
    }

    assertThat(IDS).allMatch(id -> story.status(id) == Status.COMPLETED);
  }

  @Test
  void aShortMessageNeverWaits() {
    String message = "x".repeat(1024);
    Story story = crowd("", message);
    story.stage.messageBytes = 0;
    story.failOver();
    story.ask(Story.submission("late", "{'text':'%s'}".formatted(message)));
    story.pass(1000);

    assertThat(story.get("late").progress().phase()).isInstanceOf(Phase.Approving.class);
  }

  @Test
  void oneThatWaitsSaysWhyAndKeepsAllItsTime() {
    Story story = crowd("", LONG);
    List<String> first = asking(story, LONG);
    assertThat(requireNonNull(story.get("w39").remarks().retrying()).reason())
        .contains("waits for room");

    story.pass(60_000);
    story.workAside();
    List<String> second = asking(story, LONG);
    story.pass(59_000);

    assertThat(first).allMatch(id -> story.status(id) == Status.FAILED);
    assertThat(asking(story, LONG)).isNotEmpty().isEqualTo(second);
  }

  @Test
  void oneThatWaitsCannotBeDecidedUnderANewLeader() {
    Story story = crowd("", LONG);
    story.failOver();

    Reply answer = story.ask(new Request.Decide(Story.key("w39"), "ok", true, "", "ana"));

    assertThat(answer).isInstanceOf(Reply.Refused.class);
    assertThat(story.status("w39")).isEqualTo(Status.RUNNING);
  }

  @Test
  void aCancelOrADeadlineEndsItsWait() {
    Story story = crowd("deadline: 30s\n", LONG);
    assertThat(asking(story, LONG)).doesNotContain("w39");

    story.ask(new Request.Cancel(Story.key("w39"), "ana"));
    assertThat(story.status("w39")).isEqualTo(Status.CANCELLED);

    story.pass(30_000);
    assertThat(IDS.subList(0, 39)).allMatch(id -> story.status(id) == Status.FAILED);
  }
}
