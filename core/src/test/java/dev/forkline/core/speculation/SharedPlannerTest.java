package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.predictor.TablePredictor;
import dev.forkline.core.speculation.Drill.Sent;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One planner serves all of a node's shards, while another thread gossips, saves and loads. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedPlannerTest {
  private static final int SHARDS = 6;
  private static final int RUNS = 200;

  private static Drill chain() {
    return new Drill(
        """
        steps:
          - {id: a, tool: logs, args: {of: "${{ input.service }}"}}
          - {id: b, tool: logs, args: {of: "${{ steps.a.name }}"}}
          - {id: c, tool: logs, args: {of: "${{ steps.b.name }}"}}
        """);
  }

  /** Odd and even shards use two namespaces, whose tools give different names. */
  private static void runShard(Speculator planner, int shard, int services) {
    var random = new Random(shard);
    String namespace = shard % 2 == 0 ? "even" : "odd";
    Drill drill = chain();
    drill.planner = planner;
    drill.namespace = namespace;
    for (String step : List.of("a", "b")) {
      drill.answers(step, _ -> "{'name':'%s%d'}".formatted(namespace, random.nextInt(10) / 8));
    }
    int guessed = 0;
    for (int run = 0; run < RUNS; run++) {
      drill.input = "{'service':'s%d'}".formatted(random.nextInt(services));
      List<Sent> calls =
          drill.run().guessed().stream().filter(call -> !call.step().equals("a")).toList();
      assertThat(calls).allMatch(call -> call.args().contains(namespace));
      guessed += calls.size();
    }
    assertThat(guessed).isPositive();
  }

  private static void race(Speculator planner, int services, Runnable chore)
      throws InterruptedException, ExecutionException {
    try (var threads = Executors.newFixedThreadPool(SHARDS)) {
      List<? extends Future<?>> shards =
          IntStream.range(0, SHARDS)
              .mapToObj(shard -> threads.submit(() -> runShard(planner, shard, services)))
              .toList();
      while (!shards.stream().allMatch(Future::isDone)) {
        chore.run();
      }
      for (Future<?> shard : shards) {
        shard.get();
      }
    }
  }

  @Test
  void noLessonIsLost() throws Exception {
    var planner = new Speculator(chain());

    race(planner, 20, () -> assertThat(planner.save()).isNotEmpty());

    for (String namespace : List.of("even", "odd")) {
      assertThat(planner.statistics(namespace))
          .extracting(StepStatistics::results)
          .containsExactly((long) SHARDS / 2 * RUNS, (long) SHARDS / 2 * RUNS, 0L);
    }
  }

  @Test
  void fullPredictorKeepsItsLimitWhileItAbsorbsAndLoads() throws Exception {
    int maxBytes = 100_000;
    var predictor = new TablePredictor(maxBytes);
    var planner = new Speculator(chain(), predictor, Tactics.ALL);

    race(
        planner,
        1_000,
        () -> {
          byte[] saved = planner.save();
          byte[] news = planner.gossip();
          if (news != null) {
            planner.absorb(news, 0);
          }
          planner.load(saved);
        });

    var copy = new TablePredictor(Long.MAX_VALUE);
    predictor.save().forEach(copy::load);
    assertThat(predictor.bytes()).isLessThanOrEqualTo(maxBytes).isEqualTo(copy.bytes());
  }
}
