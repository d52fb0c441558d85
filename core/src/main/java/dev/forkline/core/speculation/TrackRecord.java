package dev.forkline.core.speculation;

import dev.forkline.core.predictor.Question;
import dev.forkline.core.predictor.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How one runbook has fared lately: its steps' times, and how well they were guessed. Changes take
 * its lock, and planners read without it.
 */
final class TrackRecord {
  /** Old versions of a runbook leave names behind. Past this many, it starts afresh. */
  private static final int MAX_NAMES = 8_192;

  private static final int HOPELESS_AFTER = 5_000;
  private static final double HOPELESS_BELOW = 0.0005;

  /** A mean of the last {@code memory} or so outcomes. */
  record Rate(long count, double mean) {
    static final Rate NONE = new Rate(0, 0);

    Rate plus(double outcome, int memory) {
      return new Rate(count + 1, mean + (outcome - mean) / Math.min(count + 1, memory));
    }
  }

  /** A latency with its quantiles, which are dear to work out for every plan. */
  record Timing(Latency latency, float[] quantiles) {
    static final Timing UNKNOWN = new Timing(Latency.UNKNOWN, Latency.UNKNOWN.quantiles());
  }

  /** What outlives a restart. */
  record Saved(
      String namespace,
      String runbook,
      Map<String, Latency> latencies,
      List<Accuracy> accuracies,
      Rate accuracy) {}

  record Accuracy(Topic topic, Rate rate) {}

  final String namespace;
  final String runbook;

  /** Shared with the other runbooks of its namespace. */
  final Ledger ledger;

  private final Map<String, Timing> timings = new ConcurrentHashMap<>();
  private final Map<Topic, Rate> accuracies = new ConcurrentHashMap<>();
  private volatile Rate accuracy = Rate.NONE;
  private volatile Rate usualAccuracy = Rate.NONE;
  private volatile @Nullable Wiring wiring;

  TrackRecord(String namespace, String runbook, Ledger ledger) {
    this.ledger = ledger;
    this.namespace = namespace;
    this.runbook = runbook;
  }

  /** The wiring of a workflow's program. Only the latest is kept. */
  Wiring wiring(Outlook outlook) {
    Wiring known = wiring;
    if (known == null || !known.program.equals(outlook.submission().program())) {
      known = new Wiring(outlook);
      wiring = known;
    }
    return known;
  }

  synchronized void timed(String step, long millis) {
    forgetIfFull();
    Timing old = timing(step);
    Latency latency = old.latency().plus(millis);
    boolean refresh = latency.calls() < 16 || millis % 8 == 0;
    timings.put(step, new Timing(latency, refresh ? latency.quantiles() : old.quantiles()));
  }

  synchronized void guessed(Question question, boolean right) {
    Topic topic = question.topic();
    forgetIfFull();
    double outcome = right ? 1 : 0;
    Rate old = accuracies.get(topic);
    accuracies.put(topic, (old == null ? Rate.NONE : old).plus(outcome, 100));
    // A topic's first result could not have been guessed, and says nothing about the next.
    if (old != null) {
      ledger.upset.guessed(old.mean(), right, question.opensWorkflow());
      accuracy = accuracy.plus(outcome, 50);
      usualAccuracy = usualAccuracy.plus(outcome, 1_000);
    }
  }

  private void forgetIfFull() {
    if (size() > MAX_NAMES) {
      timings.clear();
      accuracies.clear();
    }
  }

  /** How many names it holds. */
  int size() {
    return timings.size() + accuracies.size();
  }

  Timing timing(String step) {
    return timings.getOrDefault(step, Timing.UNKNOWN);
  }

  /** How often first guesses have just been right, over all its steps. */
  double accuracy() {
    return accuracy.mean();
  }

  /** Whether no guess has been right for a long time. One right guess ends that. */
  boolean isHopeless() {
    Rate usual = usualAccuracy;
    return usual.count() > HOPELESS_AFTER && usual.mean() < HOPELESS_BELOW;
  }

  double usualAccuracy() {
    return usualAccuracy.mean();
  }

  double accuracy(Facet facet) {
    return accuracies.getOrDefault(facet.topic, Rate.NONE).mean();
  }

  /** A step with several facets shows the one that is hardest to guess. */
  List<StepStatistics> statistics() {
    var hardest = new TreeMap<String, Rate>();
    timings.keySet().forEach(step -> hardest.put(step, Rate.NONE));
    accuracies.forEach(
        (topic, rate) ->
            hardest.merge(
                topic.step(), rate, (a, b) -> a.count() > 0 && a.mean() <= b.mean() ? a : b));
    var rows = new ArrayList<StepStatistics>();
    hardest.forEach(
        (step, rate) -> {
          long median = Math.round(timing(step).latency().medianMillis());
          rows.add(new StepStatistics(runbook, step, rate.count(), rate.mean(), median));
        });
    return rows;
  }

  Saved save() {
    var latencies = new TreeMap<String, Latency>();
    timings.forEach((step, timing) -> latencies.put(step, timing.latency()));
    var rates = new ArrayList<Accuracy>();
    accuracies.forEach((topic, rate) -> rates.add(new Accuracy(topic, rate)));
    return new Saved(namespace, runbook, latencies, rates, accuracy);
  }

  synchronized void load(Saved saved) {
    saved
        .latencies()
        .forEach((step, time) -> timings.put(step, new Timing(time, time.quantiles())));
    saved.accuracies().forEach(each -> accuracies.put(each.topic(), each.rate()));
    accuracy = saved.accuracy();
  }
}
