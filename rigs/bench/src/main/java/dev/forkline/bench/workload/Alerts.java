package dev.forkline.bench.workload;

import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/**
 * The alerts of an {@link Estate}'s incidents. An id such as {@code w-12.3:...} is alert 3 of the
 * incident {@code w-12}, which is how a tool knows what it is asked about.
 */
final class Alerts {
  private static final int FEWEST_OF_MANY = 2;
  private static final int MOST = 7;
  private static final double MEAN_LAG_SECONDS = 60;

  /** Incidents begin so long before the run, so that its first alerts come at the full rate. */
  private static final double HEAD_START_SECONDS = 5 * MEAN_LAG_SECONDS;

  private final Workload workload;
  private final double lone;
  private final Estate estate;
  private final String prefix;
  private final Draw seed;

  private record Firing(long incident, int alert, double seconds) {}

  Alerts(Workload workload, Workload.Incidents incidents, long seed, String prefix) {
    this.workload = workload;
    this.prefix = prefix;
    this.seed = new Draw(seed).and(prefix);
    lone = incidents.lone();
    estate = new Estate(incidents, seed);
  }

  static String incidentOf(String workflow) {
    int dot = workflow.indexOf('.');
    return dot < 0 ? workflow : workflow.substring(0, dot);
  }

  /** In order of time and with no end, at {@code rate} alerts a second. */
  Stream<Arrival> schedule(double rate) {
    double alertsEach = lone + (1 - lone) * (FEWEST_OF_MANY + MOST) / 2;
    return Stream.generate(new Schedule(alertsEach / rate)::next);
  }

  /** The first alert of an incident. */
  Arrival first(long incident, double seconds) {
    return arrival(incident, new Firing(incident, 0, seconds));
  }

  private Arrival arrival(long index, Firing firing) {
    var incident = prefix + "-" + firing.incident();
    var draw = seed.and(firing.incident()).and(firing.alert());
    var runbook = workload.runbooks().get(draw.and("runbook").below(workload.runbooks().size()));
    return new Arrival(
        incident + "." + firing.alert() + ":" + Math.round(firing.seconds() * 1e6),
        index,
        runbook,
        estate.subject(requireNonNullElse(runbook.input(), "service"), incident, draw.and("pod")),
        incident,
        false,
        draw.and("high").fraction() < workload.high());
  }

  private final class Schedule {
    private final PriorityQueue<Firing> due =
        new PriorityQueue<>(Comparator.comparingDouble(Firing::seconds));
    private final double meanGapSeconds;
    private double nextIncidentAt = -HEAD_START_SECONDS;
    private long incidents;
    private long fired;

    Schedule(double meanGapSeconds) {
      this.meanGapSeconds = meanGapSeconds;
    }

    Arrival next() {
      while (due.isEmpty() || due.element().seconds() > nextIncidentAt) {
        begin(incidents++);
      }
      return arrival(fired++, due.remove());
    }

    private void begin(long incident) {
      var draw = seed.and(incident);
      int many = FEWEST_OF_MANY + draw.and("many").below(MOST - FEWEST_OF_MANY + 1);
      int count = draw.and("lone").fraction() < lone ? 1 : many;
      for (int alert = 0; alert < count; alert++) {
        double lag = alert == 0 ? 0 : draw.and(alert).exponential() * MEAN_LAG_SECONDS;
        if (nextIncidentAt + lag >= 0) {
          due.add(new Firing(incident, alert, nextIncidentAt + lag));
        }
      }
      nextIncidentAt += draw.exponential() * meanGapSeconds;
    }
  }
}
