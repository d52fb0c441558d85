package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WriteId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.1 spelt some keys otherwise. Where a write may repeat one of those, a person decides.
 */
class KeyAcrossReleasesTest {
  private static final long WINDOW_MILLIS = 60_000;

  /** Release 0.1 gave "cart/null". */
  private static final String REGION = "cart/${{ input.?region.orValue('all') }}";

  private Story story = keyed(REGION, "");

  private static Story keyed(String key, String moreFields) {
    return keyed("", key, moreFields);
  }

  private static Story keyed(String stepBefore, String key, String moreFields) {
    var story =
        new Story(
            """
        steps:
          %s
          - {id: wake, tool: page, idempotency_window: 1m, idempotency_key: "%s" %s}
        on_doubt: {tool: chat}
        """
                .formatted(stepBefore, key, moreFields));
    story.stage.upgraded = true;
    return story;
  }

  private void submit(String id, String input) {
    story.ask(Story.submission(id, input));
    story.workAside();
  }

  private List<String> pagers() {
    return story.writes.stream()
        .filter(it -> !it.write().isNotice())
        .map(it -> it.write().workflow().id())
        .toList();
  }

  private void pages(String id, String input) {
    submit(id, input);
    assertThat(pagers()).endsWith(id);
    story.endWrite(Story.success("{}"));
  }

  private void assertShared(String id, String holder) {
    assertThat(pagers()).doesNotContain(id);
    assertThat(story.get(id).steps().getLast().sharedFrom()).isEqualTo(holder);
  }

  private void assertAsked(String id) {
    assertThat(pagers()).doesNotContain(id);
    assertThat(story.status(id)).isEqualTo(Status.IN_DOUBT);
    assertThat(story.doubt(id).reason()).startsWith(Doubt.MAY_REPEAT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          cart/${{ input.?region.orValue('all') }} | ``
          ${{ string(input.at) }}                  | , on_doubt: continue
          ${{ item }}                              | , for_each: "${{ [input.?at == 1 ? 'x' : 'y'] }}"
          """)
  void aComputedKeyIsInDoubtWhileItsToolHasAnOlderOne(String key, String fields) {
    story = keyed(key, fields);
    FirstRelease.paged(story, "any other text", "{}");

    submit("a", "{'at':1}");
    story.failOver();

    assertAsked("a");
    assertThat(story.writes).singleElement().matches(it -> it.write().isNotice());
  }

  @Test
  void itIsSentOnceAPersonSaysSoAndThenHoldsAsEver() {
    FirstRelease.paged(story, "cart/null", "{}");
    submit("a", "{}");
    submit("b", "{}");
    assertAsked("b");

    story.resolve("b", "wake", 1, null, false);
    story.endWrite(Story.success("{}"));
    submit("c", "{}");

    assertThat(pagers()).containsExactly("a");
    assertShared("b", "a");
    assertShared("c", "a");
  }

  @Test
  void ifItIsCalledARepeatItsWindowEndsWithTheOlderKeys() {
    FirstRelease.paged(story, "cart/null", "{}");
    story.pass(WINDOW_MILLIS - 10_000);
    submit("a", "{}");
    story.resolve("a", "wake", 1, "{}", false);

    submit("b", "{}");
    assertShared("b", "a");
    story.pass(11_000);
    pages("c", "{}");
  }

  @Test
  void aPlainKeyIsNeverAskedAbout() {
    story = keyed("cart/${{ input.region }}", ", args: {by: '${{ workflow.id }}'}");
    FirstRelease.paged(story, "cart/eu", "{}");

    pages("a", "{'region':'us'}");
    submit("b", "{'region':'eu'}");

    assertShared("b", "old");
  }

  @Test
  void norIsAnotherToolsKey() {
    story =
        new Story(
            "steps: [{id: wake, tool: ticket, idempotency_window: 1m, idempotency_key: \"%s\"}]"
                .formatted(REGION));
    story.stage.upgraded = true;
    FirstRelease.paged(story, "cart/null", "{}");

    pages("a", "{}");
  }

  @Test
  void equalTextIsSharedOnlyWithEqualArguments() {
    story = keyed(REGION, ", args: {n: '${{ input.n }}'}");
    FirstRelease.paged(story, "cart/all", "{'n':1}");

    submit("other", "{'n':2}");
    assertAsked("other");
    story.ask(new Request.Cancel(Story.key("other"), "test"));
    submit("same", "{'n':1}");

    assertShared("same", "old");
  }

  @Test
  void anOlderKeyThatIsInDoubtNeverEnds() {
    story = keyed(REGION, ", on_doubt: continue");
    story.stage.upgraded = false;
    submit("old", "{}");
    story.endWrite(new Outcome.Unknown("no reply", 0));
    story.stage.upgraded = true;
    FirstRelease.leftItsWrites(story);
    story.failOver();
    story.pass(10 * WINDOW_MILLIS);

    submit("same", "{}");
    submit("other", "{'region':'eu'}");

    assertAsked("same");
    assertAsked("other");
  }

  @Test
  void onceTheLastHasEndedNobodyAsksAgain() {
    FirstRelease.paged(story, "cart/null", "{}");
    story.pass(WINDOW_MILLIS);
    pages("a", "{}");
    story.failOver();

    story.ask(Story.submission("b", "{'region':'eu'}"));

    assertThat(story.time.jobs).isEmpty();
    assertThat(pagers()).containsExactly("a", "b");
  }

  @Test
  void aNewClusterNeverAsks() {
    story.stage.upgraded = false;

    story.submit("a");

    assertThat(story.time.jobs).isEmpty();
    assertThat(pagers()).containsExactly("a");
  }

  @Test
  void aWorkflowFromBeforeSpellsItsKeyAsLaterOnesDo() {
    story = keyed("- {id: look, tool: health}", REGION, "");
    story.submit("old");
    FirstRelease.began(story, "old");
    var look = story.reads.getLast();
    story.submit("new");
    story.reply("look", "{}");
    story.workAside();
    story.endWrite(Story.success("{}"));

    story.end(look, Story.success("{}"));

    assertShared("old", "new");
  }

  /** Its own value of the output comes from the old rules, and may be another key's text. */
  @ParameterizedTest
  @ValueSource(strings = {"p1", "p3"})
  void unlessThatReadsAComputedOutput(String later) {
    story = keyed("- {id: look, tool: health}", "${{ steps.look.part }}", "");
    story.stage.redefine(
        "health", "output", Map.of("part", "${{ body.?bad == true ? 'p1' : 'p3' }}"));
    story.submit("old");
    FirstRelease.began(story, "old");
    var look = story.reads.getLast();
    looks("first", "p2");
    story.endWrite(Story.success("{}"));

    story.end(look, Story.success("{'part':'p3'}"));
    assertAsked("old");
    story.resolve("old", "wake", 1, null, false);
    story.endWrite(Story.success("{}"));
    looks("new", later);

    assertAsked("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suchAWorkflowIsResumedOnlyWhileLaterOnesWouldAskAboutItsKey(boolean ended) {
    story = keyed("- {id: look, tool: health}", "${{ steps.look.part }}", "");
    story.stage.redefine(
        "health", "output", Map.of("part", "${{ body.?bad == true ? 'p1' : 'p3' }}"));
    story.submit("old");
    FirstRelease.began(story, "old");
    story.end(story.reads.getLast(), new Outcome.Rejected("404", false));
    if (ended) {
      looks("first", "p2");
      story.endWrite(Story.success("{}"));
    }

    Reply reply = story.ask(new Request.Resume(Story.key("old"), "test"));

    assertThat(reply).isInstanceOf(ended ? Reply.Refused.class : Reply.Found.class);
  }

  /** After each number of messages of the surveys that find the last older key gone. */
  @Test
  void aResumeAmidTheLastSurveysIsRefusedOrAskedAbout() {
    boolean surveying = true;
    for (int messages = 0; surveying; messages++) {
      story = keyed("- {id: look, tool: health}", "${{ steps.look.part }}", "");
      story.stage.redefine(
          "health", "output", Map.of("part", "${{ body.?bad == true ? 'p1' : 'p3' }}"));
      story.submit("old");
      FirstRelease.began(story, "old");
      story.end(story.reads.getLast(), new Outcome.Rejected("404", false));
      story.deliveringKeyMail = false;
      looks("first", "p2");
      surveying = deliverKeyMail(messages);

      Reply resume = story.ask(new Request.Resume(Story.key("old"), "test"));
      deliverKeyMail(Integer.MAX_VALUE);

      assertThat(story.store().haveOlderKeysEnded())
          .as("nobody asks any more, after %s at message %d", resume.getClass(), messages)
          .isEqualTo(resume instanceof Reply.Refused);
    }
  }

  /** Returns whether more is left. */
  private boolean deliverKeyMail(int messages) {
    for (int i = 0; i < messages && !story.keyMail.isEmpty(); i++) {
      story.on(new Event.Told(story.keyMail.removeFirst()));
      story.workAside();
    }
    return !story.keyMail.isEmpty();
  }

  private void looks(String id, String part) {
    story.submit(id);
    story.reply("look", "{'part':'" + part + "'}");
    story.workAside();
  }

  @Test
  void questionsAboutFormerSpellingsAreAnswered() {
    FirstRelease.paged(story, "cart/null", "{}");
    var asker = new WriteId(Story.key("a"), "n", "wake", 0);
    story.deliveringKeyMail = false;

    for (String text : List.of("cart/null", "db/null")) {
      story.on(
          new Event.Told(
              new KeyMessage.Claim(
                  FirstRelease.key(text),
                  asker,
                  WINDOW_MILLIS,
                  "story",
                  story.now(),
                  true,
                  null,
                  null,
                  null,
                  null)));
    }

    assertThat(story.keyMail)
        .map(it -> requireNonNull(((KeyMessage.Numbered) it).message()).getClass().getSimpleName())
        .containsExactly("Shared", "Vacant");
  }
}
