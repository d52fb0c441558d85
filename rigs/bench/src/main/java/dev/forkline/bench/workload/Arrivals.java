package dev.forkline.bench.workload;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who arrives when. Generators with different prefixes draw independent arrivals. */
public final class Arrivals {
  private static final long FIRST_OF_RUSH = 1_000_000_000;

  private final Workload workload;
  private final String prefix;
  private final Draw seed;
  private final Zipf services;
  private final @Nullable Alerts alerts;

  public Arrivals(Workload workload, long seed, String prefix) {
    this.workload = workload;
    this.prefix = prefix;
    this.seed = new Draw(seed).and(prefix);
    services = new Zipf(workload.services(), 1);
    var incidents = workload.incidents();
    alerts = incidents == null ? null : new Alerts(workload, incidents, seed, prefix);
  }

  /** The whole run in order of time, at {@code rate} workflows a second outside bursts. */
  public Stream<Arrival> schedule(double rate) {
    if (workload.learning() != null) {
      return trials(workload.learning());
    } else if (alerts != null) {
      return alerts.schedule(rate).takeWhile(alert -> alert.seconds() < workload.end());
    }
    return Stream.concat(
        Stream.iterate(
            after(0, 0, rate),
            arrival -> arrival.seconds() < workload.end(),
            arrival -> after(arrival.index() + 1, arrival.seconds(), rate)),
        LongStream.range(0, workload.pace().rush())
            .mapToObj(index -> ordinary(FIRST_OF_RUSH + index, workload.end())));
  }

  /** The arrivals that are prepared before their time. */
  public Stream<Arrival> pending(double rate) {
    var prepares = workload.prepares();
    return prepares == null
        ? Stream.empty()
        : schedule(rate).filter(alert -> seed.and(alert.id()).fraction() < prepares.share());
  }

  /** Alerts that are prepared and never fire, each with the time at which it would have. */
  public Stream<Arrival> falseAlarms(double rate) {
    var prepares = workload.prepares();
    return prepares == null || prepares.fire() == 1
        ? Stream.empty()
        : new Arrivals(workload, seed.bits(), prefix + "-false")
            .schedule(rate * prepares.share() * (1 - prepares.fire()) / prepares.fire());
  }

  /** Ordinary workflows, each so long after the last that it meets other answers. */
  public Stream<Arrival> apart(int count) {
    return LongStream.range(0, count).mapToObj(i -> ordinary(i, i * workload.changes()));
  }

  /** Ordinary workflows that all arrive at time 0. */
  public Stream<Arrival> atOnce(int count) {
    return LongStream.range(0, count).mapToObj(index -> ordinary(index, 0));
  }

  // Draws at the highest rate, then thins: what a burst adds is dropped outside of bursts.
  private Arrival after(long index, double previous, double rate) {
    if (workload.pace().even()) {
      return ordinary(index, (index + 0.5) / rate);
    }
    var bursts = workload.bursts();
    double factor = bursts == null ? 1 : bursts.factor();
    double seconds = previous;
    for (var draw = seed.and(index).and("gap"); ; draw = draw.and("again")) {
      seconds += draw.exponential() / (rate * factor);
      if (draw.and("ramp").fraction() * workload.pace().ramp() > seconds) {
        continue;
      }
      if (bursts == null || draw.and("kind").fraction() * factor < 1) {
        return ordinary(index, seconds);
      }
      double sinceFirst = seconds - workload.warmup() - bursts.at();
      long burst = (long) Math.floor(sinceFirst / bursts.every());
      if (sinceFirst - burst * bursts.every() < bursts.lasts()) {
        return bursts.services() == 0
            ? ordinary(index, seconds)
            : inBurst(index, seconds, bursts, burst);
      }
    }
  }

  private Arrival ordinary(long index, double seconds) {
    if (alerts != null) {
      return alerts.first(index, seconds);
    }
    var service = "svc-" + services.rank(seed.and(index).and("service"));
    return new Arrival(
        Arrival.id(prefix, index, seconds),
        index,
        runbook(index),
        service,
        prefix + "-" + index,
        false,
        high(index));
  }

  private Arrival inBurst(long index, double seconds, Workload.Bursts bursts, long burst) {
    var draw = seed.and(index);
    var service = "new" + burst + "-" + draw.and("service").below(bursts.services());
    return new Arrival(
        Arrival.id(prefix, index, seconds),
        index,
        runbook(index),
        service,
        prefix + "-" + service,
        draw.and("twice").fraction() < bursts.repeats(),
        high(index));
  }

  private boolean high(long index) {
    return seed.and(index).and("high").fraction() < workload.high();
  }

  private RunbookSpec runbook(long index) {
    var runbooks = workload.runbooks();
    return runbooks.get(seed.and(index).and("runbook").below(runbooks.size()));
  }

  private Stream<Arrival> trials(Workload.Learning learning) {
    return IntStream.range(0, learning.trials() * learning.runs())
        .mapToObj(
            index -> {
              int trial = index % learning.trials();
              var id = Arrival.id(prefix, index, index * learning.every() / learning.trials());
              var runbook = workload.runbooks().get(trial % workload.runbooks().size());
              return new Arrival(
                  id, index, runbook, "svc-" + trial, prefix + "-" + index, false, high(index));
            });
  }
}
