package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CommitRuleTest {
  private static final String PAGE_OWNER =
      """
      steps:
        - {id: culprit, tool: logs}
        - {id: owner, tool: owners, args: {service: "${{ steps.culprit.name }}"}}
        - {id: wake, tool: page, args: {who: "${{ steps.owner.who }}"}}
      """;

  private static Story guessingCart() {
    var story = new Story(PAGE_OWNER);
    story.submit("a");
    story.guess("a", "owner", "{'service':'cart'}");
    return story;
  }

  @Test
  void confirmedGuessCommitsItsCallWithoutRepeatingIt() {
    Story story = guessingCart();
    story.reply("owner", "{'who':'alice'}");
    assertThat(story.get("a").steps()).isEmpty();
    assertThat(story.writes).isEmpty();

    story.reply("culprit", "{'name':'cart'}");

    assertThat(story.readsOf("owner")).singleElement().matches(read -> read.call().speculative());
    assertThat(story.get("a").steps().getLast().timing().guessed()).isTrue();
    assertThat(story.writtenArgs()).containsExactly("{'who':'alice'}");
  }

  @Test
  void refutedGuessPagesOnlyTheRealOwnerAndLeavesNothingBehind() {
    Story story = guessingCart();
    story.reply("culprit", "{'name':'db'}");
    story.end(story.readsOf("owner").getFirst(), Story.success("{'who':'alice'}"));
    assertThat(story.writes).isEmpty();

    story.reply("owner", "{'who':'bob'}");
    story.endWrite(Story.success("{}"));

    assertThat(story.writtenArgs()).containsExactly("{'who':'bob'}");
    assertThat(((Phase.Ended) story.get("a").progress().phase()).discarded()).hasSize(1);
    assertThat(story.census()).isEqualTo(new Census(0, 0, 0, 0, 0, 0));
  }

  @Test
  void answerSaysWhyTheNextStepIsTriedAgainButNeverWhyAGuessIs() {
    Story story = guessingCart();
    story.end(story.readsOf("owner").getFirst(), new Outcome.Unknown("503 for cart", 0));
    assertThat(story.get("a").remarks().retrying()).isNull();

    story.reply("culprit", "{'name':'db'}");
    assertThat(story.get("a").remarks().retrying()).isNull();
    story.end(story.readsOf("owner").getLast(), new Outcome.Unknown("503 for db", 0));
    assertThat(story.get("a").remarks().retrying())
        .isEqualTo(new Reply.Retrying("owner", 1, "503 for db"));

    story.pass(1000);
    story.reply("owner", "{'who':'bob'}");
    assertThat(story.get("a").remarks().retrying()).isNull();
    story.endWrite(new Outcome.NotApplied("429", 1000, true));
    assertThat(story.get("a").remarks().retrying()).isEqualTo(new Reply.Retrying("wake", 1, "429"));
  }

  @Test
  void failureOnAGuessedPathCountsOnlyIfThePathIsReal() {
    for (String real : List.of("cart", "db")) {
      Story story = guessingCart();
      story.end(story.readsOf("owner").getFirst(), new Outcome.Rejected("404", false));
      assertThat(story.status("a")).isEqualTo(Status.RUNNING);
      story.reply("culprit", "{'name':'" + real + "'}");
      assertThat(story.readsOf("owner")).hasSize(2);
      if (real.equals("cart")) {
        story.end(story.readsOf("owner").getLast(), new Outcome.Rejected("404", false));
      }
      assertThat(story.status("a")).isEqualTo(real.equals("cart") ? Status.FAILED : Status.RUNNING);
    }
  }

  @Test
  void guessThatMetAnOutageIsMadeAgainAsSoonAsItIsConfirmed() {
    Story story = guessingCart();
    story.end(story.readsOf("owner").getFirst(), new Outcome.Unknown("503", 0));
    story.guess("a", "owner", "{'service':'cart'}");
    assertThat(story.readsOf("owner")).hasSize(1);

    story.reply("culprit", "{'name':'cart'}");

    assertThat(story.readsOf("owner")).hasSize(2).last().matches(r -> !r.call().speculative());
  }

  @Test
  void earlyResultThatHasGoneStaleIsFetchedAgain() {
    Story story = guessingCart();
    story.reply("owner", "{'who':'alice'}");
    story.pass(10_000);
    story.reply("culprit", "{'name':'cart'}");
    story.reply("owner", "{'who':'bob'}");
    assertThat(story.writtenArgs()).containsExactly("{'who':'bob'}");
  }

  @Test
  void earlyCallThatIsStillOpenButTooOldDoesNotCount() {
    Story story = guessingCart();
    story.pass(10_000);
    story.reply("culprit", "{'name':'cart'}");
    story.end(story.readsOf("owner").getFirst(), Story.success("{'who':'alice'}"));
    assertThat(story.writes).isEmpty();
    assertThat(story.readsOf("owner")).hasSize(2);
  }

  @Test
  void readMadeBeforeAWriteCountsOnlyIfTheWriteCannotAffectIt() {
    for (String write : List.of("page", "chat", "scale")) {
      var story = new Story("steps: [{id: fix, tool: " + write + "}, {id: check, tool: logs}]");
      story.submit("a");
      story.guess("a", "check", "{}");
      story.reply("check", "{'broken':true}");
      story.endWrite(Story.success("{}"));
      assertThat(story.readsOf("check")).hasSize(write.equals("chat") ? 1 : 2);
    }
  }

  @Test
  void readMadeBeforeAPollHasEndedDoesNotCount() {
    var story =
        new Story("steps: [{id: up, tool: logs, until: output.ok}, {id: check, tool: logs}]");
    story.submit("a");
    story.guess("a", "check", "{}");
    story.reply("check", "{'broken':true}");
    story.reply("up", "{'ok':true}");
    assertThat(story.readsOf("check")).hasSize(2);
  }

  @Test
  void serialReadWaitsUntilADoubtThatItFollowsIsCommitted() {
    var story =
        new Story("steps: [{id: say, tool: chat, on_doubt: continue}, {id: look, tool: logs}]");
    story.ask(
        new Request.Submit(
            Story.key("a"), "story", Story.json("{}"), Mode.SERIAL, false, "t", null));
    story.replicating = false;
    story.endWrite(new Outcome.Unknown("500", 0));
    assertThat(story.reads).isEmpty();
    story.replicating = true;
    story.pass(1);
    assertThat(story.reads).hasSize(1);
  }

  @Test
  void liveReadWaitsUntilTheEarlierStepsAreCommitted() {
    var story = new Story("steps: [{id: first, tool: logs}, {id: now, tool: health}]");
    story.submit("a");
    story.replicating = false;
    story.reply("first", "{}");
    assertThat(story.readsOf("now")).isEmpty();
    story.replicating = true;
    story.pass(1);
    assertThat(story.readsOf("now")).hasSize(1);
  }

  @Test
  void firstOfTwoHedgedAttemptsWinsAndTheOtherIsIgnored() {
    var story = new Story(PAGE_OWNER);
    story.submit("a");
    story.guess("a", "culprit", "{}");
    story.end(story.reads.get(1), Story.success("{'name':'cart'}"));
    story.end(story.reads.get(0), Story.success("{'name':'db'}"));
    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("{'name':'cart'}"));
  }

  @Test
  void readIsRetriedAfterRetryAfterUntilItsTimeIsUp() {
    var story = new Story(PAGE_OWNER);
    story.submit("a");
    story.end(story.reads.getLast(), new Outcome.NotApplied("429", 3000, true));
    story.pass(2999);
    assertThat(story.reads).hasSize(1);
    story.pass(2001);
    story.report(
        new FromWorker.ReadEnded(
            story.reads.get(1).call().id(), new Outcome.Unknown("500", 0), 2000));
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void lostOrSilentWorkerCostsARetryAndNeverAFailure() {
    var story = new Story(PAGE_OWNER);
    story.submit("a");
    story.pass(6000);
    story.on(new Event.WorkerLost(Story.WORKER));
    assertThat(story.reads).hasSize(2);
    story.pass(33_000);
    assertThat(story.reads).hasSize(3);
    assertThat(story.census().openAttempts()).isEqualTo(1);
  }

  @Test
  void newLeaderAdoptsOpenAndFinishedReads() {
    Story story = guessingCart();
    story.failOver(held(story.reads.get(0), 5, null), held(story.reads.get(1), 5, "{'who':'al'}"));
    story.reply("culprit", "{'name':'cart'}");
    assertThat(story.reads).hasSize(2);
    assertThat(story.writtenArgs()).containsExactly("{'who':'al'}");
  }

  @Test
  void readThatIsSlowerThanItsFreshForIsNotMadeAgainByANewLeader() {
    var story = new Story(PAGE_OWNER);
    story.submit("a");
    story.reply("culprit", "{'name':'cart'}");
    story.pass(11_000);
    story.failOver(held(story.readsOf("owner").getFirst(), 11_000, null));
    story.reply("owner", "{'who':'al'}");
    assertThat(story.readsOf("owner")).hasSize(1);
    assertThat(story.writtenArgs()).containsExactly("{'who':'al'}");
  }

  @Test
  void slowReadThatWasAnsweredWhileTheLeaderChangedIsNotMadeAgain() {
    var story = new Story(PAGE_OWNER);
    story.submit("a");
    story.reply("culprit", "{'name':'cart'}");
    story.pass(11_000);
    story.failOver(held(story.readsOf("owner").getFirst(), 11_000, "{'who':'al'}"));
    assertThat(story.readsOf("owner")).hasSize(1);
    assertThat(story.writtenArgs()).containsExactly("{'who':'al'}");
  }

  @Test
  void adoptedResultKeepsItsAge() {
    Story story = guessingCart();
    story.failOver(held(story.reads.get(1), 11_000, "{'who':'al'}"));
    story.reply("culprit", "{'name':'cart'}");
    assertThat(story.writes).isEmpty();
    assertThat(story.readsOf("owner")).hasSize(2);
  }

  @Test
  void adoptedReadThatADeposedLeaderDroppedIsMadeAgain() {
    var story = new Story(PAGE_OWNER);
    story.submit("a");
    story.failOver(held(story.reads.getFirst(), 5, null));
    story.report(
        new FromWorker.ReadDropped(story.reads.getFirst().call().id(), Story.success("null"), 1));
    story.pass(5);
    assertThat(story.get("a").steps()).isEmpty();
    assertThat(story.reads).hasSize(2);
  }

  private static FromWorker.HeldRead held(ToWorker.Read read, long age, @Nullable String output) {
    Outcome outcome = output == null ? null : Story.success(output);
    return new FromWorker.HeldRead(read.call().id(), read.version(), false, age, outcome, 1);
  }
}
