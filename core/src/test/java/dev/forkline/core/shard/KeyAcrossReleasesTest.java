package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shared key holds for its window, although an upgrade changes what its expression gives. */
class KeyAcrossReleasesTest {
  private static final long WINDOW_MILLIS = 60_000;
  private static final String REGION = "cart/${{ input.?region.orValue('all') }}";

  /** The original dialect gives "rest" for every region. */
  private static final String COARSER = "${{ input.?region == 'eu' ? 'europe' : 'rest' }}";

  private static final String SAYS_ALL = ", args: {about: '${{ input }}'}";
  private static final String EU = "{'region':'eu'}";
  private static final String TIME = "{'at':1799222400.123}";

  private static Story keyed(int format, String key) {
    return keyed(format, key, "", "");
  }

  private static Story keyed(int format, String key, String stepBefore, String moreFields) {
    var story =
        new Story(
            """
            inputs: {region: {type: string, default: null}, at: {type: number, default: 0}}
            steps:
              %s
              - {id: wake, tool: page, idempotency_window: 1m, idempotency_key: "%s" %s}
            """
                .formatted(stepBefore, key, moreFields));
    story.stage.format = format;
    return story;
  }

  private static void pages(Story story, String id, String input) {
    story.ask(Story.submission(id, input));
    assertThat(story.writes.getLast().write().workflow().id()).isEqualTo(id);
    story.endWrite(Story.success("{}"));
  }

  private static void shares(Story story, String id, String input, String holder) {
    story.ask(Story.submission(id, input));
    assertShared(story, id, holder);
  }

  private static void assertShared(Story story, String id, String holder) {
    assertThat(story.writes).noneMatch(it -> it.write().workflow().id().equals(id));
    assertThat(story.get(id).steps().getLast().sharedFrom()).isEqualTo(holder);
  }

  private static KeyId key(String text) {
    return new KeyId("default", "page", Digests.of(text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", EU})
  void aKeyMadeOfAnOptionalInputHoldsForItsWindowAndNoLonger(String input) {
    Story story = keyed(Formats.SECOND, REGION);
    pages(story, "a", input);

    story.stage.format = Formats.THIRD;
    shares(story, "b", input, "a");
    story.pass(WINDOW_MILLIS);
    pages(story, "c", input);
    shares(story, "d", input, "c");
  }

  @Test
  void aKeyThatTheFirstReleaseSpeltWithAnExponentStillHolds() {
    Story story = keyed(Formats.THIRD, "${{ string(input.at) }}");
    var holder = new WriteId(Story.key("old"), "n", "wake", 0);
    var receipt = new SharedKey.Receipt(Json.NULL, Json.NULL, null, null, story.now());
    story.log(
        new Fact.KeyChanged(
            new SharedKey(key("1.799222400123E9"), holder, WINDOW_MILLIS, receipt)));

    shares(story, "a", TIME, "old");
  }

  @Test
  void whileLeadersOfTheFirstReleaseRemainAKeyIsSpeltAsTheySpellIt() {
    Story story = keyed(Formats.FIRST, "${{ string(input.at) }}");

    pages(story, "a", TIME);

    assertThat(story.store().key(key("1.799222400123E9"))).isNotNull();
  }

  @Test
  void aKeyHoldsWhoseItemIsSpeltAnew() {
    String list = ", for_each: \"${{ [input.?region.orValue('all')] }}\"";
    Story story = keyed(Formats.SECOND, "cart/${{ item }}", "", list);
    pages(story, "a", "{}");

    story.stage.format = Formats.THIRD;
    shares(story, "b", "{}", "a");
  }

  @Test
  void butNotForAnItemWithOtherArguments() {
    String list = ", for_each: \"${{ [input.?region == 'eu' ? 'europe' : 'rest'] }}\"" + SAYS_ALL;
    Story story = keyed(Formats.SECOND, "cart/${{ item }}", "", list);
    pages(story, "a", "{'region':'us'}");

    story.stage.format = Formats.THIRD;
    pages(story, "b", EU);
  }

  /** Each item says whether its pod is up, which the original dialect never finds. */
  private static Story marking(String pods) {
    var story =
        new Story(
            """
            steps:
              - id: wake
                tool: page
                for_each: "${{ (%s).map(p, p.name + (p.?up == true ? '+' : '-')) }}"
                idempotency_key: "${{ item }}"
                idempotency_window: 1m
            """
                .formatted(pods));
    story.stage.format = Formats.SECOND;
    return story;
  }

  @Test
  void eachItemOfAListThatIsSpeltAnewKeepsItsKey() {
    Story story = marking("input.pods");
    pages(story, "a", "{'pods':[{'name':'x','up':true}]}");
    pages(story, "b", "{'pods':[{'name':'y','up':true}]}");

    story.stage.format = Formats.THIRD;
    shares(story, "c", "{'pods':[{'name':'x','up':true},{'name':'y','up':true}]}", "a");
  }

  /** The original dialect gives [x-, y-], and the revised one [y+, x+]. */
  @Test
  @KnownBug("F409")
  void anItemThatMovesAndIsSpeltAnewTakesNoOthersKey() {
    Story story =
        marking("input.pods.filter(p, p.?tier == 1) + input.pods.filter(p, p.?tier != 1)");
    pages(story, "a", "{'pods':[{'name':'x','up':true}]}");

    story.stage.format = Formats.THIRD;
    pages(story, "b", "{'pods':[{'name':'x','up':true},{'name':'y','up':true,'tier':1}]}");

    assertThat(story.store().key(key("y+"))).isNotNull();
  }

  /** The original dialect leaves [x, x, y] as it is, and the revised one gives [y, x, x]. */
  @Test
  void equalItemsThatMoveAreNotTakenForTheFirstOfThem() {
    var story =
        new Story(
            """
            steps:
              - id: wake
                tool: page
                for_each: "${{ input.pods.filter(p, p.?tier == 1) + input.pods.filter(p, p.?tier != 1) }}"
                idempotency_key: "${{ item.name }}/${{ index }}"
                idempotency_window: 1m
            """);
    story.stage.format = Formats.SECOND;
    pages(story, "a", "{'pods':[{'name':'x'}]}");

    story.stage.format = Formats.THIRD;
    pages(story, "b", "{'pods':[{'name':'x'},{'name':'x'},{'name':'y','tier':1}]}");
    assertThat(story.writes).hasSizeGreaterThan(2);
    story.endWrite(Story.success("{}"));
    story.endWrite(Story.success("{}"));

    assertThat(story.writes).hasSize(4);
  }

  /** Its key reads what a tool's {@code output} works out. */
  private static Story shaped(int format, String part) {
    Story story = keyed(format, "cart/${{ steps.look.part }}", "- {id: look, tool: health}", "");
    story.stage.redefine("health", "output", Map.of("part", "${{ " + part + " }}"));
    return story;
  }

  private static void looks(Story story, String id, String part) {
    story.submit(id);
    story.reply("look", "{'part':'" + part + "'}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1 | string(body.since)                        | 1.7992320005E9 | 1799232000.5
          2 | body.?severity == 'critical' ? 'p1' : 'p3' | p3             | p1
          """)
  void aKeyHoldsThatReadsAnOutputWhichIsSpeltAnew(
      int format, String part, String before, String after) {
    Story story = shaped(format, part);
    looks(story, "a", before);
    story.endWrite(Story.success("{}"));

    story.stage.format = Formats.THIRD;
    looks(story, "b", after);
    assertShared(story, "b", "a");

    story.pass(WINDOW_MILLIS);
    looks(story, "c", after);
    story.endWrite(Story.success("{}"));
    looks(story, "d", before);
    assertThat(story.writes).hasSize(3);
  }

  /** The leader has neither the reply, nor what the original dialect would have made of it. */
  @Test
  @KnownBug("F74")
  void evenIfItsFormerValueCameFromTheReply() {
    Story story = shaped(Formats.SECOND, "body.?severity == 'critical' ? 'p1' : body.tier");
    looks(story, "a", "gold");
    story.endWrite(Story.success("{}"));

    story.stage.format = Formats.THIRD;
    looks(story, "b", "p1");
    assertShared(story, "b", "a");
  }

  @Test
  @KnownBug("F74")
  void orIfAWorkflowFromBeforeTheUpgradeComesToItLast() {
    Story story = shaped(Formats.SECOND, "body.?severity == 'critical' ? 'p1' : 'p3'");
    story.submit("old");
    story.stage.format = Formats.THIRD;
    looks(story, "new", "p1");
    story.endWrite(Story.success("{}"));

    story.end(story.reads.getFirst(), Story.success("{'part':'p3'}"));

    assertShared(story, "old", "new");
  }

  /** To its leader, this is the story of another region's page, which must not be swallowed. */
  @Test
  @KnownBug("F74")
  void aCoarserSpellingHoldsForOtherArgumentsOfTheSameKey() {
    Story story = keyed(Formats.SECOND, COARSER, "", ", args: {by: '${{ workflow.id }}'}");
    pages(story, "a", EU);

    story.stage.format = Formats.THIRD;
    shares(story, "b", EU, "a");
  }

  @Test
  void aWorkflowFromBeforeTheUpgradeSharesTheWriteOfOneFromAfterIt() {
    Story story = keyed(Formats.SECOND, REGION, "- {id: look, tool: health}", "");
    story.submit("old");
    story.stage.format = Formats.THIRD;
    story.submit("new");
    story.reply("look", "{}");
    story.endWrite(Story.success("{}"));

    story.end(story.reads.getFirst(), Story.success("{}"));

    assertShared(story, "old", "new");
  }

  @Test
  void aDoubtFromBeforeIsSharedAndSettled() {
    Story story = keyed(Formats.SECOND, REGION);
    story.submit("a");
    story.endWrite(new Outcome.Unknown("no reply", 0));
    story.stage.format = Formats.THIRD;
    story.submit("b");
    story.failOver();
    assertThat(story.status("b")).isEqualTo(Status.IN_DOUBT);

    story.resolve("b", "wake", 1, "{}", false);

    assertShared(story, "b", "a");
  }

  @Test
  void aWriteFromBeforeThatFailsLeavesItToOneOfThoseWhoWait() {
    Story story = keyed(Formats.SECOND, REGION);
    story.submit("a");
    story.submit("b");
    story.stage.format = Formats.THIRD;
    story.submit("c");

    story.endWrite(new Outcome.Rejected("403", false));
    story.pass(2000);
    story.endWrite(Story.success("{}"));

    assertThat(story.writes).hasSize(2);
    assertShared(story, "b", "c");
  }

  @Test
  void aCoarserSpellingJoinsNoKeysThatAreClaimedAfterTheUpgrade() {
    Story story = keyed(Formats.THIRD, COARSER);

    pages(story, "a", "{'region':'us'}");
    pages(story, "b", EU);
  }

  @ParameterizedTest
  @ValueSource(strings = {COARSER, "cart/${{ input.?region.orValue(input.at) }}"})
  void norDoesItSwallowAnotherKeysPageWithinItsWindow(String key) {
    Story story = keyed(Formats.SECOND, key, "", SAYS_ALL);
    pages(story, "a", "{'at':1}");

    story.stage.format = Formats.THIRD;
    pages(story, "b", key.equals(COARSER) ? EU : "{'at':2}");
  }

  @Test
  void norHoldItUpWithItsDoubt() {
    Story story = keyed(Formats.SECOND, COARSER, "", SAYS_ALL);
    story.submit("a");
    story.endWrite(new Outcome.Unknown("no reply", 0));

    story.stage.format = Formats.THIRD;
    pages(story, "b", EU);
  }

  @Test
  void norEndItsWaitForADoubtUnderItsOwnKey() {
    Story story = keyed(Formats.SECOND, COARSER, "", SAYS_ALL);
    pages(story, "a", "{'region':'us'}");
    story.stage.format = Formats.THIRD;
    story.ask(Story.submission("b", EU));
    story.endWrite(new Outcome.Unknown("no reply", 0));
    story.ask(Story.submission("c", EU));

    story.failOver();

    assertThat(story.status("c")).isEqualTo(Status.IN_DOUBT);
  }

  @Test
  void butItHoldsForTheVerySameWrite() {
    Story story = keyed(Formats.SECOND, COARSER, "", SAYS_ALL);
    pages(story, "a", EU);

    story.stage.format = Formats.THIRD;
    shares(story, "b", EU, "a");
  }

  @Test
  void alsoWhileThatIsOpen() {
    Story story = keyed(Formats.SECOND, COARSER, "", SAYS_ALL);
    story.ask(Story.submission("a", EU));
    story.stage.format = Formats.THIRD;
    story.ask(Story.submission("b", EU));

    story.end(story.writes.getFirst(), Story.success("{}"));

    assertShared(story, "b", "a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orInDoubt(boolean failsOver) {
    Story story = keyed(Formats.SECOND, COARSER, "", SAYS_ALL);
    story.ask(Story.submission("a", EU));
    story.endWrite(new Outcome.Unknown("no reply", 0));
    story.stage.format = Formats.THIRD;
    story.ask(Story.submission("b", EU));
    if (failsOver) {
      story.failOver();
    }
    assertThat(story.status("b")).isEqualTo(Status.IN_DOUBT);

    story.resolve("b", "wake", 1, "{}", false);

    assertShared(story, "b", "a");
  }

  @Test
  void aSpellingThatIsNoCoarserHoldsWhateverTheArguments() {
    Story story = keyed(Formats.FIRST, "${{ string(input.at) }}", "", SAYS_ALL);
    pages(story, "a", TIME);

    story.stage.format = Formats.THIRD;
    shares(story, "b", "{'at':1799222400.123,'region':'eu'}", "a");
  }

  /** The original dialect gives "cart/null" whatever the fallback. */
  @Test
  void aFallbackTakesNoOtherFallbacksPage() {
    Story story = keyed(Formats.SECOND, REGION, "", SAYS_ALL);
    var holder = new WriteId(Story.key("old"), "n", "wake", 0);
    var receipt = new SharedKey.Receipt(Json.NULL, Json.NULL, null, null, story.now());
    story.log(new Fact.KeyChanged(new SharedKey(key("cart/null"), holder, WINDOW_MILLIS, receipt)));

    story.stage.format = Formats.THIRD;
    pages(story, "a", "{}");
  }

  /** To its leader, this is the story of another fallback's page. */
  @Test
  @KnownBug("F74")
  void aFallbackHoldsForOtherArgumentsOfTheSameKey() {
    Story story = keyed(Formats.SECOND, REGION, "", SAYS_ALL);
    pages(story, "a", "{'at':1}");

    story.stage.format = Formats.THIRD;
    shares(story, "b", "{'at':2}", "a");
  }

  @Test
  void aClaimOfTheSecondFormatThatComesAfterItsSpellingWasFoundVacantIsNotGranted() {
    Story story = keyed(Formats.SECOND, REGION);
    story.deliveringKeyMail = false;
    KeyId former = key("cart/null");
    var ahead = new WriteId(Story.key("a"), "n", "wake", 0);
    var behind = new WriteId(Story.key("b"), "m", "wake", 0);

    story.on(
        new Event.Told(new KeyMessage.Claim(former, ahead, WINDOW_MILLIS, "story", null, true)));
    story.on(new Event.Told(new KeyMessage.Claim(former, behind, WINDOW_MILLIS)));

    assertThat(story.store().key(former)).isNull();
  }

  @Test
  void aNewLeaderUsesAGrantOfTheFormerSpellingAndLeavesNoKeyOpen() {
    Story story = keyed(Formats.SECOND, REGION);
    story.deliveringKeyMail = false;
    story.submit("a");
    story.on(new Event.Told(story.keyMail.remove()));
    assertThat(story.store().openKeys()).hasSize(1);

    story.keyMail.clear();
    story.deliveringKeyMail = true;
    story.stage.format = Formats.THIRD;
    story.failOver();
    story.endWrite(Story.success("{}"));

    shares(story, "b", "{}", "a");
    assertThat(story.store().openKeys()).isEmpty();
  }
}
