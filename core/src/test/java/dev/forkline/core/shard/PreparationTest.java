package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.port.Catalog;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Handover;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.prepare.PreparationShelf;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PreparationTest {
  private static final String INPUT = "{'service':'cart'}";
  private static final Map<String, String> LABELS = Map.of("alertname", "Down");
  private static final Census NOTHING = new Census(0, 0, 0, 0, 0, 0);

  /** The tool {@code owners} is fresh for 10 s, and {@code logs} for a minute. */
  private static final String CHAIN =
      """
      prepare: true
      deadline: 20s
      steps:
        - {id: culprit, tool: logs, args: {of: "${{ input.service }}", at: "${{ workflow.started_at }}"}}
        - {id: owner, tool: owners, args: {service: "${{ steps.culprit.name }}"}}
        - {id: wake, tool: page, args: {who: "${{ steps.owner.who }}"}}
      """;

  private static Story story(String runbook) {
    var story = new Story(runbook);
    story.stage.planning = false;
    return story;
  }

  private static Request.Prepare preparation(String id) {
    return new Request.Prepare(
        Story.key(id), "story", Story.json(INPUT), Mode.SPECULATIVE, Map.of(), 0);
  }

  private static Request.Prepare pending(long dueInMillis) {
    return new Request.Prepare(
        Story.key("pending"), "story", Story.json(INPUT), Mode.SPECULATIVE, LABELS, dueInMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queriesAskAboutTheTimeOfDayThoughTheClustersTimeIsPastIt(boolean prepared) {
    Story story = story(CHAIN);
    story.clockLead = 600_000;
    if (prepared) {
      story.ask(preparation("a"));
      story.reply("culprit", "{'name':'db'}");
    }
    Submission submission = submit(story);
    if (!prepared) {
      story.reply("culprit", "{'name':'db'}");
    }
    story.clockLead = 0;
    story.failOver();

    assertThat(String.valueOf(story.get("a").steps().getFirst().args()))
        .contains(Instant.ofEpochMilli(submission.pinnedAt() - 600_000).toString());
  }

  private static Story afterBothReads(Request.Prepare preparation) {
    Story story = story(CHAIN);
    story.ask(preparation);
    story.reply("culprit", "{'name':'db'}");
    story.reply("owner", "{'who':'alice'}");
    story.pass(100);
    return story;
  }

  private static Submission submit(Story story, Request.Submit request) {
    return ((Reply.Found) story.ask(request)).submission();
  }

  private static Submission submit(Story story) {
    return submit(story, Story.submission("a", INPUT));
  }

  private static @Nullable Handover claim(Story story, Map<String, String> labels, String id) {
    var claim = new Request.ClaimPreparation(Story.key("pending"), labels, id);
    return ((Reply.Prepared) story.ask(claim)).handover();
  }

  @Test
  void itFollowsRealResultsAndLeavesOnlyTheWrite() {
    Story story = afterBothReads(preparation("a"));
    story.pass(5_000);
    assertThat(story.reads).hasSize(2).allMatch(read -> read.call().speculative());
    assertThat(story.writes).isEmpty();
    assertThat(story.batches).allMatch(batch -> batch.facts().isEmpty());
    assertThat(story.ask(Request.Get.now(Story.key("a")))).isInstanceOf(Reply.Refused.class);

    Submission submission = submit(story);

    assertThat(story.reads).hasSize(2);
    assertThat(story.writtenArgs()).containsExactly("{'who':'alice'}");
    assertThat(submission.startedAt() - submission.pinnedAt()).isEqualTo(5_100);
    var first = story.get("a").steps().getFirst();
    assertThat(String.valueOf(first.args()))
        .contains(Instant.ofEpochMilli(submission.pinnedAt()).toString());
    assertThat(first.timing().guessed()).isFalse();
    story.endWrite(Story.success("{}"));
    assertThat(story.census()).isEqualTo(NOTHING);
  }

  @Test
  void anOpenCallIsAdoptedAndTheDeadlineRunsFromTheSubmission() {
    Story story = story(CHAIN);
    story.ask(preparation("a"));
    story.pass(15_000);
    submit(story);
    story.pass(15_000);
    story.reply("culprit", "{'name':'db'}");
    assertThat(story.readsOf("culprit")).hasSize(1);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.pass(5_001);
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void itStopsAtTheFirstBarrierAndSendsNoLiveRead() {
    for (String barrier :
        List.of(
            "tool: chat",
            "tool: page, if: 'false'",
            "wait: 1s",
            "approval: {message: Go?}",
            "tool: logs, until: 'true', every: 1s, for: 5s")) {
      Story story =
          story(
              """
              prepare: true
              steps:
                - {id: live, tool: health}
                - {id: guard, if: "input.service == 'none'", end: completed}
                - {id: before, tool: logs}
                - {id: barrier, %s}
                - {id: after, tool: logs}
              """
                  .formatted(barrier));
      story.ask(preparation("a"));
      story.reply("before", "{}");
      story.pass(61_000);
      assertThat(story.reads).as(barrier).extracting(it -> it.call().step()).containsOnly("before");
      assertThat(story.writes).isEmpty();
      assertThat(story.census()).isEqualTo(NOTHING);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "tool: chat | true",
        "tool: page, if: 'false' | true",
        "tool: page, if: steps.before.hits > 5 | true",
        "tool: page, if: steps.before.hits < 5 | false",
        "tool: page | false",
        "wait: 1s, if: 'false' | false",
        "approval: {message: Go?} | false",
        "tool: logs, until: 'true', every: 1s, for: 5s | false"
      })
  void withAllItPassesOnlyAWriteThatCannotAffectTheRead(String barrier, boolean passes) {
    Story story =
        story(
            """
            prepare: all
            steps:
              - {id: before, tool: logs}
              - {id: barrier, %s}
              - {id: after, tool: logs}
            """
                .formatted(barrier));
    story.ask(preparation("a"));
    story.reply("before", "{'hits':1}");
    story.pass(3_000);
    assertThat(story.readsOf("after")).hasSize(passes ? 1 : 0);
    assertThat(story.readsOf("barrier")).isEmpty();
    assertThat(story.writes).isEmpty();
  }

  @Test
  void itSharesNoCallThatMustBeFresh() {
    Story story = story("prepare: true\nsteps: [{id: load, tool: metrics}]");
    story.stage.redefine("metrics", "share_for", "fresh");
    story.ask(preparation("a"));
    story.ask(Story.submission("b", INPUT));
    story.pass(30);
    story.reply("load", "1");
    submit(story);
    story.pass(30);
    assertThat(story.readsOf("load")).hasSize(2);
    assertThat(story.get("b").steps()).hasSize(1);
    assertThat(story.get("a").steps()).isEmpty();
  }

  @Test
  void aReplyOlderThanFreshForIsAskedForAgain() {
    Story story = afterBothReads(preparation("a"));
    story.pass(11_000);
    submit(story);
    assertThat(story.writes).isEmpty();
    story.reply("owner", "{'who':'bob'}");
    assertThat(story.readsOf("culprit")).hasSize(1);
    assertThat(story.writtenArgs()).containsExactly("{'who':'bob'}");
  }

  @Test
  void staleRepliesAreAskedForTogether() {
    Story story = story("prepare: true\nsteps: [{id: one, tool: owners}, {id: two, tool: owners}]");
    story.ask(preparation("a"));
    story.reply("one", "{}");
    story.reply("two", "{}");
    story.pass(11_000);
    story.stage.sure = true;
    story.stage.guess(Story.key("a"), "two", Story.json("{}"));
    submit(story);
    assertThat(story.reads).hasSize(4);
  }

  @Test
  void aRefusalFromBeforeTheSubmissionFailsNoStep() {
    Story story = story(CHAIN);
    story.ask(preparation("a"));
    story.reply("culprit", "{'name':'db'}");
    story.end(story.reads.getLast(), new Outcome.Rejected("404", false));
    story.pass(3_000);
    submit(story);
    story.reply("owner", "{'who':'bob'}");
    assertThat(story.writtenArgs()).containsExactly("{'who':'bob'}");
  }

  @Test
  void norDoesOneThatCameBesideACopyOfItsRequest() {
    Story story =
        story(
            """
            prepare: true
            steps: [{id: who, tool: owners}, {id: one, tool: logs}, {id: two, tool: logs}]
            """);
    story.ask(preparation("a"));
    story.reply("who", "1");
    story.end(story.readsOf("one").getLast(), new Outcome.Rejected("404", false));
    story.end(story.readsOf("two").getLast(), new Outcome.Rejected("404", false));
    story.pass(3_000);

    submit(story);

    assertThat(story.readsOf("one")).hasSize(2);
  }

  private static void assertNotAdopted(Consumer<Story> meanwhile, Request.Submit submit) {
    Story story = afterBothReads(preparation("a"));
    meanwhile.accept(story);
    assertThat(submit(story, submit).preparedAt()).isNull();
    assertThat(story.readsOf("culprit")).hasSize(2);
    assertThat(story.get("a").steps()).isEmpty();
    assertThat(story.census().calls()).isOne();
  }

  @Test
  void anyOtherSubmissionRunsAsIfNothingHadBeenPrepared() {
    Request.Submit same = Story.submission("a", INPUT);
    assertNotAdopted(_ -> {}, Story.submission("a", "{'service':'search'}"));
    assertNotAdopted(
        _ -> {},
        new Request.Submit(same.key(), "story", same.input(), Mode.SERIAL, false, "test", null));
    assertNotAdopted(story -> story.passUnnoticed(60_000), same);
    assertNotAdopted(story -> story.stage.redefine("logs", "url", "http://127.0.0.1/new"), same);
    assertNotAdopted(Story::failOver, same);
  }

  @Test
  void itIsDroppedWhenGuessingIsSwitchedOff() {
    Story story = afterBothReads(preparation("a"));
    story.stage.guessing = new Catalog.Guessing(false, null, false);
    story.pass(3_000);
    assertThat(story.census()).isEqualTo(NOTHING);
    assertThat(story.forgotten()).hasSize(2);
    assertThat(story.ask(preparation("b"))).isInstanceOf(Reply.Prepared.class);
    assertThat(story.reads).hasSize(2);
  }

  @Test
  void aTakenIdARepeatAndSerialModeStartNothing() {
    Story story = story(CHAIN);
    story.ask(preparation("a"));
    story.ask(preparation("a"));
    story.ask(
        new Request.Prepare(Story.key("b"), "story", Story.json(INPUT), Mode.SERIAL, Map.of(), 0));
    submit(story);
    assertThat(story.ask(preparation("a"))).isInstanceOf(Reply.Prepared.class);
    assertThat(story.reads).hasSize(1);
  }

  @Test
  void aLateRepeatBeginsANewMinute() {
    Story story = afterBothReads(preparation("a"));
    story.pass(50_000);
    story.ask(preparation("a"));
    story.pass(20_000);
    assertThat(submit(story).preparedAt()).isNotNull();
    assertThat(story.readsOf("culprit")).hasSize(2);
  }

  @Test
  void aRunbookMustOptIn() {
    Story story = story("steps: [{id: one, tool: logs}]");
    assertThat(((Reply.Refused) story.ask(preparation("a"))).message()).contains("prepare: true");
    assertThat(story.reads).isEmpty();
  }

  @Test
  void aNewLeaderTakesAPreparedCallOnlyIfItWasFreshAtTheSubmission() {
    for (long lead : List.of(2_000L, 15_000L)) {
      Story story = story("prepare: true\nsteps: [{id: one, tool: owners}]");
      story.ask(preparation("a"));
      ToWorker.Read early = story.reads.getFirst();
      story.pass(lead);
      submit(story);
      story.failOver(
          new FromWorker.HeldRead(early.call().id(), early.version(), true, lead, null, 0));
      story.end(early, Story.success("{}"));
      assertThat(story.status("a")).isEqualTo(lead < 10_000 ? Status.COMPLETED : Status.RUNNING);
    }
  }

  @Test
  void pastTheBoundTheBiggestNamespaceLosesItsNewest() {
    Story story = story(CHAIN);
    for (int i = 0; i <= PreparationShelf.MAX_PREPARATIONS; i++) {
      story.ask(preparation("many-" + i));
    }
    assertThat(story.reads).hasSize(PreparationShelf.MAX_PREPARATIONS);
    var other = new WorkflowKey("other", "a");
    story.ask(new Request.Prepare(other, "story", Story.json(INPUT), Mode.PARALLEL, Map.of(), 0));
    assertThat(story.reads.getLast().call().workflow()).isEqualTo(other);
    assertThat(submit(story, Story.submission("many-0", INPUT)).preparedAt()).isNotNull();
    assertThat(submit(story, Story.submission("many-1999", INPUT)).preparedAt()).isNull();
  }

  @Test
  void largeRepliesCountAgainstTheBound() {
    Story story = story("prepare: true\nsteps: [{id: one, tool: logs}]");
    for (int i = 0; i < 6; i++) {
      story.ask(preparation("big-" + i));
      story.reply("one", "'" + "x".repeat(3 << 20) + "'");
    }
    assertThat(submit(story, Story.submission("big-4", INPUT)).preparedAt()).isNotNull();
    assertThat(submit(story, Story.submission("big-5", INPUT)).preparedAt()).isNull();
  }

  @Test
  void aFiringAlertTakesTheResultsUnderItsOwnId() {
    Story story = afterBothReads(pending(0));
    assertThat(claim(story, Map.of("alertname", "Other"), "a")).isNull();
    Handover handover = claim(story, Map.of("alertname", "Down", "region", "north"), "a");
    assertThat(claim(story, LABELS, "a")).isEqualTo(handover);
    assertThat(claim(story, LABELS, "b")).isNull();

    Submission submission = submit(story, Story.submission("a", INPUT).withHandover(handover));

    assertThat(submission.preparedAt()).isNotNull();
    assertThat(story.reads).hasSize(2);
    assertThat(story.writtenArgs()).containsExactly("{'who':'alice'}");
  }

  @Test
  void aReplyThatThePreparationSharedIsStillShownAsShared() {
    Story story = afterBothReads(pending(0));
    Handover own = requireNonNull(claim(story, LABELS, "a"));
    Handover.Read read = own.reads().getFirst();
    var shared = new Handover.Read(read.version(), read.output(), read.sentAt(), 1, true);
    var handover =
        new Handover(own.request(), own.preparedAt(), List.of(shared, own.reads().getLast()));

    submit(story, Story.submission("a", INPUT).withHandover(handover));

    assertThat(story.get("a").steps())
        .extracting(step -> step.timing().isShared())
        .containsExactly(true, false);
  }

  @Test
  void resultsAgeOnTheirWayToAnotherShard() {
    for (long delay : List.of(11_000L, 60_000L)) {
      Story story = afterBothReads(pending(0));
      Handover handover = claim(story, LABELS, "a");
      story.pass(delay);
      Submission submission = submit(story, Story.submission("a", INPUT).withHandover(handover));
      assertThat(submission.preparedAt() != null).isEqualTo(delay < 60_000);
      assertThat(story.get("a").steps()).hasSize(delay < 60_000 ? 1 : 0);
    }
  }

  @Test
  void aReadThatWouldBeStaleWhenTheAlertFiresWaits() {
    Story story = story(CHAIN);
    story.ask(pending(30_000));
    story.reply("culprit", "{'name':'db'}");
    story.pass(24_000);
    assertThat(story.readsOf("owner")).isEmpty();
    story.pass(2_000);
    assertThat(story.readsOf("owner")).hasSize(1);
  }

  @Test
  void aLookIsOneTryAtARead() {
    Story story = story(CHAIN);
    long answered = story.send(new Request.Look(Story.key("watch"), "logs"));
    story.reply("look", "[]");
    long failed = story.send(new Request.Look(Story.key("watch"), "logs"));
    story.end(story.reads.getLast(), new Outcome.Unknown("503", 0));
    story.pass(5_000);
    assertThat(story.answers.get(answered)).isEqualTo(new Reply.Looked(Story.json("[]")));
    assertThat(story.answers.get(failed)).isEqualTo(new Reply.Refused(Reply.Cause.INVALID, "503"));
    assertThat(story.ask(new Request.Look(Story.key("watch"), "page")))
        .isInstanceOf(Reply.Refused.class);
    assertThat(story.reads).hasSize(2);
    assertThat(story.census()).isEqualTo(NOTHING);
  }

  private static Story freshStory(String args) {
    Story story =
        story(
            "prepare: true\nsteps: [{id: who, tool: logs}, {id: load, tool: metrics, args: "
                + args
                + "}]");
    story.stage.redefine("metrics", "share_for", "fresh");
    return story;
  }

  @Test
  void aReadThatMustFollowTheSubmissionIsNotPrepared() {
    Story story = freshStory("{}");
    story.ask(preparation("a"));
    List.copyOf(story.reads).forEach(read -> story.end(read, Story.success("500")));
    story.pass(3_000);

    assertThat(submit(story).preparedAt()).isNotNull();
    story.pass(30);
    story.reply("load", "0");

    assertThat(story.get("a").steps())
        .map(step -> String.valueOf(step.output()))
        .containsExactly("500", "0");
  }

  @Test
  void norIsItTakenFromAnOlderReleasesHandover() {
    Story story = freshStory("{}");
    story.ask(pending(0));
    story.reply("who", "1");
    Handover own = requireNonNull(claim(story, LABELS, "a"));
    Handover.Read who = own.reads().getFirst();
    String metrics = requireNonNull(story.stage.tool("default", "metrics")).digest();
    Version of = who.version();
    var load = new Version(of.workflow(), of.nonce(), 1, 0, metrics, of.args(), -1);
    var old = new Handover.Read(load, Story.json("500"), who.sentAt(), 1, false);

    submit(
        story,
        Story.submission("a", INPUT)
            .withHandover(new Handover(own.request(), own.preparedAt(), List.of(who, old))));

    assertThat(story.get("a").steps()).hasSize(1);
  }

  @Test
  void norFromAWorkerThatHoldsItForAnOlderLeader() {
    Story story = freshStory("{}");
    story.ask(preparation("a"));
    story.reply("who", "1");
    story.pass(3_000);
    submit(story);
    story.pass(30);
    ToWorker.Read load = story.readsOf("load").getFirst();

    story.failOver(
        new FromWorker.HeldRead(
            load.call().id(), load.version(), true, 3_000, Story.success("500"), 1));

    assertThat(story.get("a").steps()).hasSize(1);
  }

  @Test
  void norDoesItAskAboutThePreparationsTime() {
    Story story = freshStory("{at: '${{ workflow.started_at }}'}");
    story.ask(preparation("a"));
    story.pass(3_000);

    assertThat(submit(story).preparedAt()).isNull();
  }
}
