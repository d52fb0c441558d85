package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.SealKey;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkerId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A worker is believed only about the calls that were ordered from it. */
class LyingWorkerTest {
  /** It claims the other's name and incarnation, but holds another token. */
  private static final WorkerId LIAR =
      new WorkerId(Story.WORKER.name(), Story.WORKER.incarnation(), "theirs");

  private static final Outcome FORGED = Story.success("'forged'");
  private static final String READ = "steps: [{id: one, tool: logs, args: {q: 1}}]";
  private static final String WRITE = "steps: [{id: act, tool: page}]";

  @Test
  void itCannotEndAnothersRead() {
    Story story = begin(READ);
    CallId call = story.reads.getFirst().call().id();

    story.report(LIAR, new FromWorker.ReadEnded(call, FORGED, 1));
    story.report(LIAR, new FromWorker.ReadDropped(call, FORGED, 1));
    story.report(LIAR, new FromWorker.ReadOverdue(call));
    story.pass(2000);

    assertThat(story.reads).hasSize(1);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.reply("one", "1");
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void norSettleAnothersWriteOrHaveItSentAgain() {
    Story story = begin(WRITE);
    ToWorker.Release write = story.writes.getFirst();
    CallId call = write.call().id();

    for (CallId named : List.of(call, new CallId(0, 1, 99), new CallId(0, 1, 99).sealed(1, 1))) {
      for (Outcome outcome : List.of(new Outcome.NotSent(), FORGED)) {
        story.report(LIAR, new FromWorker.WriteEnded(named, write.write(), outcome, 1));
      }
    }
    story.pass(1000);

    assertThat(story.writes).hasSize(1);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void norUseItsOwnCallForAnotherWrite() {
    Story story = begin(WRITE);
    story.stage.picked = LIAR;
    story.submit("b");
    CallId own = story.writes.getLast().call().id();

    story.report(LIAR, new FromWorker.WriteEnded(own, story.writes.getFirst().write(), FORGED, 1));

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void theRealSendersSuccessSettlesADoubtUnderALaterLeader() {
    Story story = begin(WRITE);
    story.endWrite(new Outcome.Unknown("no reply in time", 0));
    story.failOver();
    ToWorker.Release write = story.writes.getFirst();

    story.report(LIAR, new FromWorker.WriteEnded(write.call().id(), write.write(), FORGED, 1));
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);

    story.endWrite(Story.success("{}"));
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aNewLeaderAdoptsNoReadThatWasOrderedFromAnother() {
    Story story = new Story(READ);
    story.stage.picked = LIAR;
    story.submit("a");
    ToWorker.Read read = story.reads.getFirst();

    story.failOver(held(read.call().id(), read.version()));

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    assertThat(story.forgotten()).contains(read.call().id());
  }

  @Test
  void norOneThatWasOrderedForAnotherVersionOrNever() {
    Story story = begin(READ);
    story.submit("b");
    CallId own = story.reads.getLast().call().id();
    Version wanted = story.reads.getFirst().version();

    story.failOver(held(own, wanted), held(new CallId(0, 1, 99), wanted));

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void norCountsOneAtAToolThatItWasNotFor() {
    Story story = begin(READ);
    ToWorker.Read read = story.reads.getFirst();
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.elect();

    var elsewhere = new FromWorker.OpenRead(read.call().id(), "other", read.call().tool(), 10);
    story.report(new FromWorker.Holding(0, 2, List.of(), List.of(elsewhere), List.of()));
    assertThat(story.permits.open).isZero();

    story.elect();
    story.reportOpen(read);
    assertThat(story.permits.open).isOne();
  }

  @Test
  void aReadIsAdoptedWhileTheClustersTokenChanges() {
    Story story = begin(READ);
    ToWorker.Read read = story.reads.getFirst();
    story.stage.sealKeys = List.of(new SealKey(1, 2), SealKey.PUBLIC);

    story.failOver(held(read.call().id(), read.version()));

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aWriteFromBeforeTheUpgradeIsSettledAfterIt() {
    Story story = new Story(WRITE);
    story.stage.format = Formats.THIRD;
    story.submit("a");
    assertThat(story.writes.getFirst().call().id().seal()).isNull();
    story.stage.format = Formats.FOURTH;
    story.failOver();

    story.endWrite(Story.success("{}"));

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  private static Story begin(String runbook) {
    var story = new Story(runbook);
    story.submit("a");
    return story;
  }

  private static FromWorker.HeldRead held(CallId call, Version version) {
    return new FromWorker.HeldRead(call, version, false, 1, FORGED, 1);
  }
}
