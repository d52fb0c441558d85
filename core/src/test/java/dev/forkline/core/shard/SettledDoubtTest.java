package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A doubt that is over reaches no later workflow, however late its key's shard hears of that. */
class SettledDoubtTest {
  private static final String PAGED = "{'paged':true}";

  private final Story story =
      new Story(
          """
          steps:
            - {id: wake, tool: page, idempotency_key: k, idempotency_window: 1h, on_doubt: continue}
          on_doubt: {tool: chat, args: {}}
          """);

  /** What is on its way from the holder's shard to the key's. */
  private final List<KeyMessage> delayed = new ArrayList<>();

  /** The story has one shard, so it plays the links between three. */
  private void deliverAllButTheHoldersNews() {
    while (!story.keyMail.isEmpty()) {
      if (story.keyMail.remove() instanceof KeyMessage.Numbered letter) {
        KeyMessage message = letter.message();
        if (message instanceof KeyMessage.Settled || message instanceof KeyMessage.Unsettled) {
          delayed.add(message);
        } else if (message != null) {
          story.on(new Event.Told(message));
        }
      }
    }
  }

  private void deliverAll() {
    deliverAllButTheHoldersNews();
    while (!delayed.isEmpty()) {
      story.on(new Event.Told(delayed.removeFirst()));
      deliverAllButTheHoldersNews();
    }
  }

  private void doubt(boolean heardByTheKeysShard) {
    story.submit("holder");
    story.deliveringKeyMail = heardByTheKeysShard;
    story.endWrite(new Outcome.Unknown("no reply in time", 0));
    story.deliveringKeyMail = false;
  }

  private void assertThatTheLaterOneHasTheReply() {
    assertThat(story.get("later").steps().getFirst().output()).isEqualTo(Story.json(PAGED));
    assertThat(story.writes).noneMatch(it -> it.write().workflow().equals(Story.key("later")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterAResolve(boolean heard) {
    doubt(heard);
    assertThat(story.resolve("holder", "wake", 1, PAGED, false)).isInstanceOf(Reply.Found.class);
    story.submit("later");
    deliverAll();

    assertThatTheLaterOneHasTheReply();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterALateReply(boolean heard) {
    doubt(heard);
    story.end(story.writes.getFirst(), Story.success(PAGED));
    story.submit("later");
    deliverAll();

    assertThatTheLaterOneHasTheReply();
  }

  @Test
  void afterAWordThatItWasNotAppliedTheLaterOneSendsIt() {
    doubt(true);
    story.resolve("holder", "wake", 1, null, false);
    story.submit("later");
    deliverAll();

    assertThat(story.status("later")).isEqualTo(Status.RUNNING);
    assertThat(story.writes.getLast().write().workflow()).isEqualTo(Story.key("later"));
    assertThat(story.writes.getLast().write().step()).isEqualTo("wake");
  }

  @Test
  void oneThatStandsIsStillShared() {
    doubt(true);
    story.submit("later");
    deliverAllButTheHoldersNews();
    story.submit("last");
    deliverAll();

    for (String id : List.of("later", "last")) {
      assertThat(story.get(id).steps().getFirst().result()).isEqualTo(StepRecord.Result.IN_DOUBT);
    }
  }

  @Test
  void whatConfirmedItForAnEarlierWorkflowDoesNotForALaterOne() {
    doubt(true);
    story.submit("earlier");
    deliverAllButTheHoldersNews();
    story.resolve("holder", "wake", 1, PAGED, false);
    story.submit("later");
    deliverAll();

    assertThatTheLaterOneHasTheReply();
  }
}
