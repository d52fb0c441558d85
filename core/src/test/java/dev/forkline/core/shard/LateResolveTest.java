package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One resolve settles a doubt for all who shared it within its window, however late it comes. */
class LateResolveTest {
  private final Story story =
      new Story("steps: [{id: wake, tool: page, idempotency_key: k, idempotency_window: 10s}]");

  @Test
  void aSharerTakesTheResolvedOutput() {
    shareADoubtPastItsWindow();

    story.resolve("a", "wake", 1, "{}", false);

    assertThat(story.writes.size()).as("pages").isOne();
  }

  @Test
  void aSharerTakesItUnderANewLeaderToo() {
    shareADoubtPastItsWindow();
    story.failOver();

    story.resolve("a", "wake", 1, "{}", false);

    assertThat(story.writes.size()).as("pages").isOne();
  }

  @Test
  void aSharerTakesItThoughItsLeaderIsLostBeforeItHears() {
    shareADoubtPastItsWindow();
    story.deliveringKeyMail = false;
    story.send(new Request.Resolve(Story.key("a"), "wake", 1, Story.json("{}"), false, "test"));
    while (!story.store().openKeys().isEmpty()) {
      story.on(new Event.Told(story.keyMail.remove()));
    }
    story.keyMail.clear();
    story.deliveringKeyMail = true;

    story.failOver();

    assertThat(story.writes.size()).as("pages").isOne();
    assertThat(story.get("b").steps().getFirst().sharedFrom()).isEqualTo("a");
    var key = new KeyId("default", "page", Digests.of("k"));
    assertThat(requireNonNull(story.store().key(key)).forgottenAt())
        .isGreaterThan(story.now() + 3_600_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void andThoughALaterWorkflowHasTakenTheKeyByThen(boolean laterIsApplied) {
    shareADoubtPastItsWindow();
    story.submit("c");
    story.deliveringKeyMail = false;
    story.send(new Request.Resolve(Story.key("a"), "wake", 1, Story.json("{}"), false, "test"));
    while (story.writes.size() < 2) {
      KeyMessage next = story.keyMail.remove();
      if (next instanceof KeyMessage.Numbered sent && sent.message() instanceof KeyMessage.Shared) {
        next = new KeyMessage.Numbered(0, sent.term(), sent.number(), sent.oldest(), null, null);
      }
      story.on(new Event.Told(next));
    }
    story.keyMail.clear();
    story.deliveringKeyMail = true;
    story.failOver();

    story.end(
        story.writes.get(1),
        laterIsApplied ? Story.success("{}") : new Outcome.Rejected("400", false));

    assertThat(story.writes.size()).as("pages").isEqualTo(2);
    assertThat(story.get("b").steps().getFirst().sharedFrom()).isEqualTo("a");
  }

  @Test
  void oneWhoseHoldEndedAfterTheWindowSendsItsOwnUnderANewLeaderToo() {
    story.submit("a");
    story.endWrite(new Outcome.Unknown("502", 0));
    story.stage.holding = true;
    story.submit("b");
    story.pass(5 * 60_000);
    story.stage.holding = false;
    story.pass(1000);
    assertThat(story.status("b")).isEqualTo(Status.IN_DOUBT);
    story.failOver();

    story.resolve("a", "wake", 1, "{}", false);

    assertThat(story.writes.size()).as("pages").isEqualTo(2);
  }

  @Test
  void soDoesALoopWhoseItemCameAfterTheWindow() {
    var loop =
        new Story(
            """
            steps:
              - {id: wake, tool: page, for_each: input.keys, args: {k: "${{ item }}"},
                 idempotency_key: "${{ item }}", idempotency_window: 10s}
            """);
    loop.stage.planning = false;
    loop.ask(Story.submission("a", "{'keys':['cart']}"));
    loop.endWrite(new Outcome.Unknown("502", 0));
    loop.ask(Story.submission("b", "{'keys':['db','cart']}"));
    loop.passUnnoticed(5 * 60_000);
    loop.endWrite(Story.success("{}"));
    loop.failOver();

    loop.resolve("a", "wake", 1, "{}", false);

    assertThat(loop.writtenArgs()).containsExactly("{'k':'cart'}", "{'k':'db'}", "{'k':'cart'}");
  }

  private void shareADoubtPastItsWindow() {
    story.submit("a");
    story.submit("b");
    story.endWrite(new Outcome.Unknown("502", 0));
    story.pass(5 * 60_000);
  }
}
