package dev.forkline.core.shard;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkflowKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Story} of workflow "w", whose writes are told apart by their argument {@code n}. */
final class GroupStory {
  static final Outcome REFUSED = new Outcome.Rejected("HTTP 404", false);
  static final Outcome UNKNOWN = new Outcome.Unknown("HTTP 500", 0);
  static final WorkflowKey W = Story.key("w");

  final Story story;

  GroupStory(String runbook) {
    story = new Story(runbook);
  }

  void submit(Mode mode, boolean dryRun) {
    story.ask(new Request.Submit(W, "story", Story.json("{}"), mode, dryRun, "test", null));
  }

  void submit() {
    story.submit("w");
  }

  List<Integer> sent() {
    return story.writes.stream().map(GroupStory::numberOf).toList();
  }

  private static int numberOf(ToWorker.Release write) {
    return write.call().args().tree().path("n").asInt(-1);
  }

  void end(int n, Outcome outcome) {
    story.end(story.writes.stream().filter(it -> numberOf(it) == n).toList().getLast(), outcome);
  }

  /** Each answers with ten times its number. */
  void apply(int... numbers) {
    for (int n : numbers) {
      end(n, Story.success(Integer.toString(10 * n)));
    }
  }

  Reply resolve(String step, @Nullable Integer index, @Nullable String output) {
    return story.ask(
        new Request.Resolve(
            W,
            step,
            1,
            output == null ? null : Story.json(output),
            false,
            "test",
            null,
            index,
            null));
  }

  void cancel() {
    story.ask(new Request.Cancel(W, "test"));
  }

  void resume() {
    story.ask(new Request.Resume(W, "test"));
  }

  Status status() {
    return story.status("w");
  }

  StepRecord step(int index) {
    return story.get("w").steps().get(index);
  }

  List<String> entries(String id) {
    return story.get(id).steps().stream()
        .map(it -> it.id() + " " + it.result() + " " + it.output())
        .toList();
  }

  List<String> doubts() {
    return story.get("w").progress().doubts().stream()
        .map(it -> it.step() + (it.index() == null ? "" : it.index()) + "#" + it.doubt().attempt())
        .toList();
  }
}
