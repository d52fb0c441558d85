package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore, a sharer's later writes go unasked only on a word that the holder accepted. */
class SendRestTest {
  private final Story story =
      new Story(
          """
          steps:
            - {id: wake, tool: page, idempotency_key: k, idempotency_window: 2h, on_doubt: continue}
            - {id: tell, tool: chat, on_doubt: continue}
          """);

  private int backup;

  @BeforeEach
  void restoreTwoThatShareAPage() {
    story.submit("holder");
    story.submit("sharer");
    backup = story.batches.size();
    story.restore(backup);
  }

  /** It has reached the sharer's shard, and not yet the holder's. */
  private Reply.Elsewhere sendRest() {
    int attempt = story.doubt("sharer").attempt();
    var word =
        new Request.Resolve(
            Story.key("sharer"), "wake", attempt, Story.json("{}"), false, "test", true);
    return (Reply.Elsewhere) requireNonNull(story.answers.get(story.send(word)));
  }

  @Test
  void oneThatIsRefusedClearsNothing() {
    Reply.Elsewhere late = sendRest();
    story.resolve("holder", "wake", story.doubt("holder").attempt(), "{}", false);

    assertThat(story.ask(late.next())).isInstanceOf(Reply.Refused.class);
    story.pass(10_000);

    assertThat(story.writes).hasSize(1);
    assertThat(story.doubt("sharer").write().step()).isEqualTo("tell");
  }

  @Test
  void oneThatComesAfterTheNextWriteHasAskedDoesNotDropIt() {
    Reply.Elsewhere word = sendRest();
    story.ask(word.next());
    story.pass(10_000);

    story.ask(requireNonNull(word.then()));
    story.failOver();
    assertThat(story.status("sharer")).isEqualTo(Status.IN_DOUBT);
    story.resolve("sharer", "tell", story.doubt("sharer").attempt(), null, false);

    assertThat(story.writes.getLast().call().step()).isEqualTo("tell");
  }

  @Test
  void norDoesOneSkipItsOwnWriteWhenTheKeyPassesToAnotherWhoMustAsk() {
    story.submit("third");
    story.restore(story.batches.size());
    story.ask(new Request.Cancel(Story.key("holder"), "test"));
    int attempt = story.doubt("third").attempt();

    var resolve =
        new Request.Resolve(Story.key("third"), "wake", attempt, null, false, "test", true);
    var word = (Reply.Elsewhere) requireNonNull(story.answers.get(story.send(resolve)));
    story.ask(word.next());
    story.send(requireNonNull(word.then()));

    assertThat(story.status("third")).isEqualTo(Status.IN_DOUBT);
    assertThat(story.doubt("third").write().workflow()).isEqualTo(Story.key("sharer"));
  }

  @Test
  void oneThatWaitedInTheBackupSharesTheWriteHoweverLateTheClusterIsReleased() {
    story.stage.holding = true;
    story.restore(backup);
    story.passUnnoticed(3 * 3_600_000);
    story.pass(1000);
    story.stage.holding = false;
    story.pass(1000);

    Reply.Elsewhere word = sendRest();
    story.ask(word.next());
    story.send(requireNonNull(word.then()));

    assertThat(story.writes).extracting(it -> it.call().step()).containsExactly("wake", "tell");
    assertThat(story.get("sharer").steps().getFirst().sharedFrom()).isEqualTo("holder");
  }

  @Test
  void appliedNeverSendsTheWriteOfOneThatCameTooLateToShare() {
    story.passUnnoticed(3 * 3_600_000);
    story.ask(Story.submission("late", "{}").asPossibleRepeat());
    int attempt = story.doubt("late").attempt();
    var resolve =
        new Request.Resolve(
            Story.key("late"), "wake", attempt, Story.json("{}"), false, "test", true);

    var word = (Reply.Elsewhere) requireNonNull(story.answers.get(story.send(resolve)));
    story.ask(word.next());
    story.send(requireNonNull(word.then()));

    assertThat(story.writes).hasSize(1);
    assertThat(story.doubt("late").write().workflow()).isEqualTo(Story.key("late"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatGoesStraightToTheHolderCoversASharerThatAwaitsIt(boolean applied) {
    var state = Request.Get.now(Story.key("sharer"));
    story.ask(new Request.AwaitVerdict(state));
    story.resolve("holder", "wake", story.doubt("holder").attempt(), applied ? "{}" : null, true);
    if (!applied) {
      story.endWrite(Story.success("{}"));
    }
    story.pass(100);

    story.ask(new Request.SendRest(applied, state));

    assertThat(story.writes.getLast().write().workflow()).isEqualTo(Story.key("sharer"));
    assertThat(story.writes.getLast().call().step()).isEqualTo("tell");
  }

  @Test
  void aSharerThatAwaitsOneInVainAsksAgain() {
    story.ask(new Request.AwaitVerdict(Request.Get.now(Story.key("sharer"))));
    story.resolve("holder", "wake", story.doubt("holder").attempt(), "{}", false);
    story.pass(5_000);

    assertThat(story.writes).hasSize(1);
    assertThat(story.doubt("sharer").write().step()).isEqualTo("tell");
  }

  @Test
  void oneThatIsAcceptedCountsThoughTheReceiptOvertakesIt() {
    Reply.Elsewhere word = sendRest();
    story.ask(word.next());
    story.pass(100);

    story.ask(requireNonNull(word.then()));

    assertThat(story.writes.getLast().call().step()).isEqualTo("tell");
    assertThat(story.status("sharer")).isEqualTo(Status.RUNNING);
    assertThat(story.status("holder")).isEqualTo(Status.IN_DOUBT);
  }
}
