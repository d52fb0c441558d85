package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

/** A growth under an earlier release has moved a workflow without its program. */
class LostProgramTest {
  private static Story submitted(String runbook) {
    var story = new Story(runbook);
    story.quarantine = new Quarantine(_ -> false, _ -> {});
    story.submit("a");
    return story;
  }

  private static void moveWithoutProgram(Story story) {
    loseProgram(story);
    story.failOver();
  }

  private static void loseProgram(Story story) {
    var batches = story.batches.stream().map(Batch::facts).toList();
    story.log(new Fact.Emptied());
    for (var facts : batches) {
      story.log(
          facts.stream().filter(it -> !(it instanceof Fact.ProgramLogged)).toArray(Fact[]::new));
    }
  }

  @Test
  void aLiveOneGoesOnAndItsProgramIsStoredAgain() {
    Story story = submitted("steps: [{id: rest, wait: 1m}]");

    moveWithoutProgram(story);

    String digest = requireNonNull(story.store().submission(Story.key("a"))).program();
    assertThat(story.store().program(digest)).isNotNull();
    story.pass(120_000);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  private static Request.Signal signal(String step) {
    return new Request.Signal(Story.key("a"), step, Json.NULL, "digest", null);
  }

  @Test
  void oneThatIsSetAsideKeepsASignalThatComesBeforeItsProgramIsStoredAgain() {
    Story story = submitted("steps: [{id: built, signal: {timeout: 1h}}]");
    story.quarantine.note(Story.bugOf("a"), story.get("a").submission(), 0);
    loseProgram(story);
    story.elect(false);

    long asked = story.send(signal("built"));
    story.replicating = true;
    story.pass(1000);

    assertThat(story.answers.get(asked)).isInstanceOf(Reply.Signalled.class);
    story.quarantine = Quarantine.none();
    story.failOver();
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aFailedOneCanBeResumed() {
    Story story = submitted("deadline: 10s\nsteps: [{id: ok, approval: {message: Go on}}]");
    story.pass(20_000);
    assertThat(story.status("a")).isEqualTo(Status.FAILED);

    moveWithoutProgram(story);

    assertThat(story.ask(new Request.Resume(Story.key("a"), "test")))
        .isInstanceOf(Reply.Found.class);
  }
}
