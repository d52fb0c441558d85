package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.speculation.Speculator;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Blocks against the same steps written out, under the real planner and in simulated time. */
class WrittenOutTest {
  private static final int RUNBOOKS = Integer.getInteger("runbooks", 40);

  /** Skipped steps are left out, since a round that does not run has no entries. */
  private record Course(List<String> results, List<String> calls, long millis) {}

  private static Story story(String runbook) {
    var story = new Story(runbook);
    story.stage.planner = new Speculator(story.stage);
    return story;
  }

  private static Course run(Story story, int number, Mode mode) {
    Course course = run(story, number, mode, 0);
    assertThat(story.status("w" + number)).isEqualTo(Status.COMPLETED);
    return course;
  }

  private static Course run(Story story, int number, Mode mode, double refused) {
    String id = "w" + number;
    long start = story.now();
    var calls = new ArrayList<String>();
    var due = new PriorityQueue<Map.Entry<Long, Runnable>>(Map.Entry.comparingByKey());
    BiConsumer<ToolCall, Consumer<Outcome>> serve =
        (call, end) -> {
          String name = call.step().replace('.', '_') + call.args();
          var dice = new SplittableRandom(31L * name.hashCode() + number);
          // No reply is given twice, so only a reader of just v can be started on a guess.
          Outcome reply =
              Story.success(
                  "{'v': '%s', 'id': %d}"
                      .formatted(dice.nextInt(5) == 0 ? "b" : "a", dice.nextInt()));
          calls.add(name + " at " + (story.now() - start));
          long at = story.now() + dice.nextLong(300, 900);
          Outcome outcome = dice.nextDouble() < refused ? GroupStory.REFUSED : reply;
          due.add(Map.entry(at, () -> end.accept(outcome)));
        };
    story.ask(
        new Request.Submit(
            Story.key(id), "story", Story.json("{'p': 'a'}"), mode, false, "test", null));
    do {
      story.reads.forEach(read -> serve.accept(read.call(), reply -> story.end(read, reply)));
      story.writes.forEach(write -> serve.accept(write.call(), reply -> story.end(write, reply)));
      story.reads.clear();
      story.writes.clear();
      if (!due.isEmpty()) {
        story.pass(
            Math.min(mode == Mode.SPECULATIVE ? 20 : 1_000, due.element().getKey() - story.now()));
        if (story.now() == due.element().getKey()) {
          due.remove().getValue().run();
        }
      }
    } while (!due.isEmpty() || !story.reads.isEmpty() || !story.writes.isEmpty());
    Reply.Found state = story.get(id);
    var end = (Phase.Ended) state.progress().phase();
    Stream<String> entries =
        state.steps().stream()
            .filter(it -> it.result() != StepRecord.Result.SKIPPED)
            .map(
                it ->
                    it.id().replace('.', '_')
                        + it.args()
                        + it.output()
                        + it.error()
                        + " from "
                        + it.sharedFrom());
    return new Course(
        Stream.concat(
                entries,
                Stream.of((end.status() + " " + end.output() + end.error()).replace('.', '_')))
            .toList(),
        calls.stream().sorted().toList(),
        end.at() - start);
  }

  @ParameterizedTest
  @EnumSource(names = {"SERIAL", "PARALLEL"})
  void theSameCallsLeaveAtTheSameTimes(Mode mode) {
    for (int seed = 0; seed < RUNBOOKS; seed++) {
      var twins = new TwinRunbooks(seed, false);
      Story nested = story(twins.nested());
      Story flat = story(twins.flat());
      for (int number = 0; number < 3; number++) {
        assertThat(run(nested, number, mode))
            .as("seed %d: %s", seed, twins.nested())
            .isEqualTo(run(flat, number, mode));
      }
    }
  }

  @Test
  void guessesGiveTheSameResultsAndSaveAsMuch() {
    long parallel = 0;
    long[] millis = new long[2];
    long[] calls = new long[2];
    for (int seed = 0; seed < RUNBOOKS / 2; seed++) {
      var twins = new TwinRunbooks(seed, false);
      Story unguessed = story(twins.flat());
      List<Story> both = List.of(story(twins.nested()), story(twins.flat()));
      for (int number = 0; number < 20; number++) {
        Course real = run(unguessed, number, Mode.PARALLEL);
        parallel += real.millis();
        for (int side = 0; side < 2; side++) {
          Course guessed = run(both.get(side), number, Mode.SPECULATIVE);
          assertThat(guessed.results()).as("seed %d", seed).isEqualTo(real.results());
          millis[side] += guessed.millis();
          calls[side] += guessed.calls().size();
        }
      }
    }

    assertThat((double) millis[1]).isLessThan(0.95 * parallel);
    assertThat((double) (parallel - millis[0])).isGreaterThan(0.9 * (parallel - millis[1]));
    assertThat((double) calls[0]).isLessThan(1.05 * calls[1]);
  }

  @ParameterizedTest
  @EnumSource
  void theSameKeysAreSharedAndTheSameStepsFail(Mode mode) {
    var seen = new ArrayList<String>();
    for (int seed = 0; seed < RUNBOOKS; seed++) {
      var twins = new TwinRunbooks(seed, true);
      Story nested = story(twins.nested());
      Story flat = story(twins.flat());
      for (int number = 0; number < 4; number++) {
        List<String> results = run(nested, number, mode, 0.1).results();
        assertThat(results)
            .as("seed %d: %s", seed, twins.nested())
            .isEqualTo(run(flat, number, Mode.SERIAL, 0.1).results());
        seen.add(String.join(" ", results));
      }
    }

    assertThat(seen)
        .anyMatch(it -> it.contains("from w"))
        .anyMatch(it -> it.contains("FAILED"))
        .anyMatch(it -> it.contains("HTTP 404") && it.contains("COMPLETED"));
  }
}
