package dev.forkline.bench.workload;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadsTest {
  private static final int DRAWS = 4000;

  @Test
  void chainGivesEachArgumentItsOwnUsualAnswer() {
    var world = world("chain");
    assertThat(odds(world, "v7", 0)).hasSizeGreaterThan(20);
    assertThat(odds(world, "v7", 0).get(0)).isCloseTo(0.80, within(0.02));
    assertThat(odds(world, "v7", 0).get(1)).isCloseTo(0.12, within(0.02));
    assertThat(odds(world, "v7", 0).get(2)).isCloseTo(0.05, within(0.02));
    assertThat(IntStream.range(0, 50).mapToObj(i -> usual(world, "v" + i, 0)))
        .doesNotHaveDuplicates();
  }

  @Test
  void rejoinHasOneUsualAnswerForEveryArgument() {
    var world = world("rejoin");
    assertThat(usual(world, "v1", 0)).isEqualTo(usual(world, "v2", 0));
  }

  @Test
  void noiseHasNoUsualAnswer() {
    assertThat(odds(world("noise"), "v7", 0).getFirst()).isLessThan(0.035);
  }

  @Test
  void outageLowersTheOddsAndThenSettlesOnOtherAnswers() {
    var world = world("outage");
    assertThat(odds(world, "v7", 239).getFirst()).isCloseTo(0.80, within(0.03));
    assertThat(odds(world, "v7", 241).getFirst()).isCloseTo(0.21, within(0.03));
    assertThat(odds(world, "v7", 361).getFirst()).isCloseTo(0.80, within(0.03));
    assertThat(usual(world, "v7", 361)).isNotEqualTo(usual(world, "v7", 239));
  }

  @Test
  void theOddsOfTheUsualAnswerCanBeSet() {
    var world = new World(WorkloadFiles.load("chain", Map.of("top_odds", "0.5")), 1);
    assertThat(odds(world, "v7", 0).getFirst()).isCloseTo(0.5, within(0.03));
  }

  @Test
  void threeQuartersOfALatencysVarianceStayWithTheCall() {
    var world = world("chain");
    double product = 0;
    double square = 0;
    for (int i = 0; i < DRAWS; i++) {
      var call = new Call("w" + i, "metrics", Map.of());
      double first = Math.log(world.attempt(call, 0).seconds() / 1.5);
      product += first * Math.log(world.attempt(call, 1).seconds() / 1.5);
      square += first * first;
    }
    assertThat(Math.sqrt(square / DRAWS)).isCloseTo(0.6, within(0.03));
    assertThat(product / square).isCloseTo(0.75, within(0.04));
  }

  @Test
  void everyAttemptAtASteadyCallTakesTheSameTime() {
    var world = world("steady");
    var call = new Call("w", "logs", Map.of());
    assertThat(world.attempt(call, 1).seconds()).isEqualTo(world.attempt(call, 0).seconds());
  }

  @Test
  void oneAttemptInFiftyStalls() {
    var world = world("stalls");
    var call = new Call("w", "config", Map.of());
    long stalled =
        IntStream.range(0, DRAWS).filter(i -> world.attempt(call, i).seconds() >= 10).count();
    assertThat((double) stalled / DRAWS).isCloseTo(0.02, within(0.006));
  }

  @Test
  void incidentStepsAreEightyPercentPredictableOnAverage() {
    var world = world("incident");
    var odds =
        world.workload().runbooks().stream()
            .flatMap(runbook -> runbook.steps().stream())
            .filter(step -> !world.workload().tool(requireNonNull(step.tool())).writes())
            .mapToDouble(
                step ->
                    world
                        .fields(new Call("w", requireNonNull(step.tool()), step.args()))
                        .values()
                        .stream()
                        .mapToDouble(field -> field.odds().getFirst())
                        .reduce(1, (a, b) -> a * b))
            .summaryStatistics();
    assertThat(odds.getMin()).isEqualTo(0.35);
    assertThat(odds.getMax()).isEqualTo(0.98);
    assertThat(odds.getAverage()).isCloseTo(0.80, within(0.005));
  }

  @Test
  void aBurstBringsFiveTimesTheRateOnThreeNewServices() {
    var arrivals = new Arrivals(WorkloadFiles.load("storm"), 1, "w").schedule(50).toList();
    var burst = arrivals.stream().filter(a -> a.seconds() >= 210 && a.seconds() < 225).toList();
    var calm = arrivals.stream().filter(a -> a.seconds() >= 225 && a.seconds() < 330).toList();
    assertThat(burst.size() / 15.0).isCloseTo(250, within(15.0));
    assertThat(calm.size() / 105.0).isCloseTo(50, within(3.0));
    assertThat(burst.stream().map(Arrival::service).filter(s -> s.startsWith("new")).distinct())
        .hasSize(3);
    assertThat(burst).anyMatch(Arrival::twice);
    assertThat(calm).allMatch(arrival -> arrival.service().startsWith("svc-"));
  }

  @Test
  void anIncidentFiresOneAlertOrUpToSevenAndTheyComeInOrder() {
    var workload = WorkloadFiles.load("triage-prepared", Map.of("warmup", "0", "measure", "20000"));
    var arrivals = new Arrivals(workload, 1, "w");
    var alerts = arrivals.schedule(1).toList();
    assertThat(alerts)
        .hasSizeBetween(19_000, 21_000)
        .isSortedAccordingTo(Comparator.comparingDouble(Arrival::seconds));
    var sizes = alerts.stream().collect(groupingBy(Arrival::group, counting())).values();
    assertThat(Collections.max(sizes)).isEqualTo(7);
    assertThat((double) Collections.frequency(sizes, 1L) / sizes.size())
        .isCloseTo(0.4, within(0.02));
    assertThat((double) arrivals.pending(1).count() / alerts.size()).isCloseTo(0.9, within(0.01));
    assertThat((double) arrivals.falseAlarms(1).count() / alerts.size())
        .isCloseTo(0.1, within(0.015));
  }

  @Test
  void aHintIsRightNineTimesInTenAndOtherwiseEmpty() {
    var world = world("triage");
    Map<String, Object> args = Map.of("query", "top-error", "service", "cart-api");
    int empty = 0;
    for (int i = 0; i < DRAWS; i++) {
      var moment = new ReadMoment(0, 0);
      var hint = world.answer(new Call("w" + i, "peek", args), OwnWrites.NONE, moment);
      assertThat(hint)
          .isIn(Map.of(), world.answer(new Call("w" + i, "logs", args), OwnWrites.NONE, moment));
      empty += hint.isEmpty() ? 1 : 0;
    }
    assertThat((double) empty / DRAWS).isCloseTo(0.1, within(0.015));
  }

  @Test
  void aDraftMakesItsModelsChoiceSevenTimesInTenAndOtherwiseAnother() {
    var world = world("agent-drafted");
    Map<String, Object> args = Map.of("query", "decide", "round", 1);
    var moment = new ReadMoment(0, 0);
    int right = 0;
    for (int i = 0; i < DRAWS; i++) {
      var draft = world.answer(new Call("w" + i, "draft", args), OwnWrites.NONE, moment);
      var model = world.answer(new Call("w" + i, "model", args), OwnWrites.NONE, moment);
      assertThat(draft).containsKey("choice");
      right += Objects.equals(draft.get("choice"), model.get("choice")) ? 1 : 0;
    }
    assertThat((double) right / DRAWS).isCloseTo(0.7, within(0.02));
  }

  @Test
  void aFileWithAByteOrderMarkAndCarriageReturnsExtendsABuiltIn(@TempDir Path dir)
      throws IOException {
    var file = dir.resolve("my load.yaml");
    Files.writeString(file, "\uFEFFextends: chain\r\nservices: 7\r\n");
    var workload = WorkloadFiles.load(file.toString());
    assertThat(workload.services()).isEqualTo(7);
    assertThat(workload.runbooks()).hasSize(20);
  }

  @Test
  void aMistakeIsNamedByItsPath() {
    assertThatThrownBy(() -> WorkloadFiles.load("chain", Map.of("tools.logs.median", "-1")))
        .hasMessageStartingWith("chain: tools.logs: median must be more than 0");
    assertThatThrownBy(() -> WorkloadFiles.load("chian")).hasMessageContaining("Built in: triage");
  }

  private static World world(String name) {
    return new World(WorkloadFiles.load(name), 1);
  }

  private static Map<String, Long> answers(World world, String subject, double at, int draws) {
    Map<String, Object> args = Map.of("query", "q", "subject", subject);
    return IntStream.range(0, draws)
        .mapToObj(
            i ->
                world.answer(
                    new Call(Arrival.id("w", i, at), "logs", args),
                    OwnWrites.NONE,
                    new ReadMoment(0, 0)))
        .collect(groupingBy(Object::toString, counting()));
  }

  private static List<Double> odds(World world, String subject, double at) {
    return answers(world, subject, at, DRAWS).values().stream()
        .sorted(Collections.reverseOrder())
        .map(count -> (double) count / DRAWS)
        .toList();
  }

  private static String usual(World world, String subject, double at) {
    return Collections.max(answers(world, subject, at, 50).entrySet(), Map.Entry.comparingByValue())
        .getKey();
  }
}
