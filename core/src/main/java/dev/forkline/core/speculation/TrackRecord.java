package dev.forkline.core.speculation;

import dev.forkline.core.predictor.Topic;
import dev.forkline.core.state.Glimpse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** After so many results with no right guess among them, most workflows stop trying. */
  private static final int HOPELESS_AFTER = 5_000;

  /** A step's accuracy covers about this many results. */
  private static final int MEMORY = 100;

  /** A mean of the latest outcomes. */
  record Rate(long count, double mean) {
    static final Rate NONE = new Rate(0, 0);

    Rate plus(double outcome) {
      return new Rate(count + 1, mean + (outcome - mean) / Math.min(count + 1, MEMORY));
    }
  }

  /** What outlives a restart. Only nodes of the first format read {@code accuracy}. */
  record Saved(
      String namespace,
      String runbook,
      Map<String, Latency> latencies,
      List<Accuracy> accuracies,
      Rate accuracy) {}

  record Accuracy(Topic topic, Rate rate) {}

  private record GlimpseTopic(String facet, Glimpse kind) {}

  final String namespace;
  final String runbook;

  /** Shared with the other runbooks of its namespace. */
  final NamespaceRecord shared;

  final Calibration.OfRunbook calibration;

  /** The lock of {@link TrackRecords} guards it. */
  int usedInRound;

  /** Whether it has left {@link TrackRecords}, though a long workflow may still hold it. */
  volatile boolean isOut;

  private final Map<String, StepTimes> times = new ConcurrentHashMap<>();
  private final Map<Topic, Rate> accuracies = new ConcurrentHashMap<>();
  private final Map<Topic, ReplyStickiness> persistences = new ConcurrentHashMap<>();
  private final Map<String, CacheRecord> caching = new ConcurrentHashMap<>();
  private final Map<GlimpseTopic, GlimpseRecord> glimpses = new ConcurrentHashMap<>();
  private volatile long missesInARow;
  private volatile @Nullable GuessableFacets wiring;

  TrackRecord(String namespace, String runbook, NamespaceRecord shared) {
    this.shared = shared;
    calibration = shared.calibration.new OfRunbook();
    this.namespace = namespace;
    this.runbook = runbook;
  }

  /** The wiring of a workflow's program. Only the latest is kept. */
  GuessableFacets wiring(Outlook outlook) {
    GuessableFacets known = wiring;
    if (known == null
        || !known.program.equals(outlook.submission().program())
        || known.hedgesEpoch != shared.hedgesEpoch()) {
      known = new GuessableFacets(outlook, this);
      wiring = known;
    }
    return known;
  }

  StepTimes times(String step) {
    StepTimes known = times.get(step);
    if (known != null) {
      return known;
    }
    forgetIfFull();
    return times.computeIfAbsent(step, _ -> new StepTimes());
  }

  ReplyStickiness persistence(Topic topic) {
    return persistences.computeIfAbsent(topic, _ -> new ReplyStickiness(shared.persistence));
  }

  CacheRecord caching(String step) {
    return caching.computeIfAbsent(step, _ -> new CacheRecord());
  }

  GlimpseRecord glimpses(Facet facet, Glimpse kind) {
    return glimpses.computeIfAbsent(new GlimpseTopic(facet.name, kind), _ -> new GlimpseRecord());
  }

  /** A scout or a hint was right, which is as good a reason to go on as a right guess. */
  synchronized void takeHope() {
    missesInARow = 0;
  }

  /** By step, of those that have been timed. */
  private Map<String, Latency> latencies() {
    var latencies = new TreeMap<String, Latency>();
    times.forEach((step, own) -> latencies.put(step, own.latency()));
    latencies.values().removeIf(latency -> latency.calls() == 0);
    return latencies;
  }

  synchronized void guessed(Topic topic, boolean right) {
    forgetIfFull();
    accuracies.put(topic, accuracies.getOrDefault(topic, Rate.NONE).plus(right ? 1 : 0));
    missesInARow = right ? 0 : missesInARow + 1;
  }

  private void forgetIfFull() {
    if (size() > MAX_NAMES) {
      wiring = null;
      times.clear();
      accuracies.clear();
      persistences.clear();
      caching.clear();
      glimpses.clear();
    }
  }

  Set<Topic> topics() {
    return accuracies.keySet();
  }

  /** Those of its whole namespace. Each payoff is a sum of lessons, and so is saved as one. */
  List<Lesson.Hedged> hedgesSeen() {
    var lessons = new ArrayList<Lesson.Hedged>();
    shared.hedges.forEach(
        (tool, records) ->
            records.forEach(
                (time, seen) ->
                    lessons.add(new Lesson.Hedged(namespace, runbook, tool, time, seen.payoff()))));
    return lessons;
  }

  /** How many names it holds. */
  int size() {
    return times.size() + accuracies.size();
  }

  /** Whether no guess has been right for a long time. One right guess ends that. */
  boolean isHopeless() {
    return missesInARow > HOPELESS_AFTER;
  }

  double accuracy(Topic topic) {
    return accuracies.getOrDefault(topic, Rate.NONE).mean();
  }

  /** A step with several facets shows the one that is hardest to guess. */
  List<StepStatistics> statistics() {
    var hardest = new TreeMap<String, Rate>();
    Map<String, Latency> latencies = latencies();
    latencies.keySet().forEach(step -> hardest.put(step, Rate.NONE));
    accuracies.forEach(
        (topic, rate) ->
            hardest.merge(
                topic.step(), rate, (a, b) -> a.count() > 0 && a.mean() <= b.mean() ? a : b));
    var parts = new TreeMap<String, List<StepStatistics.Part>>();
    accuracies.forEach(
        (topic, rate) ->
            parts
                .computeIfAbsent(topic.step(), _ -> new ArrayList<>())
                .add(new StepStatistics.Part(topic.uses(), rate.count(), rate.mean())));
    parts.values().forEach(own -> own.sort(Comparator.comparing(StepStatistics.Part::uses)));
    var rows = new ArrayList<StepStatistics>();
    hardest.forEach(
        (step, rate) -> {
          long median = Math.round(latencies.getOrDefault(step, Latency.UNKNOWN).medianMillis());
          rows.add(
              new StepStatistics(
                  runbook,
                  step,
                  rate.count(),
                  rate.mean(),
                  median,
                  parts.getOrDefault(step, List.of())));
        });
    return rows;
  }

  Saved save() {
    var rates = new ArrayList<Accuracy>();
    accuracies.forEach((topic, rate) -> rates.add(new Accuracy(topic, rate)));
    return new Saved(namespace, runbook, latencies(), rates, Rate.NONE);
  }

  synchronized void load(Saved saved) {
    saved.latencies().forEach((step, time) -> times(step).set(time));
    saved.accuracies().forEach(each -> accuracies.put(each.topic(), each.rate()));
  }
}
