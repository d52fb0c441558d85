package dev.forkline.sim.lab;

import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Arrivals;
import dev.forkline.sim.world.Agenda;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Announces a workload's alerts ahead of their time, also those that never fire. */
final class LabPreparer {
  private final Setup setup;
  private final Agenda agenda;
  private final Arrivals arrivals;
  private final Consumer<Arrival> prepare;

  LabPreparer(Setup setup, Agenda agenda, Consumer<Arrival> prepare) {
    this.setup = setup;
    this.agenda = agenda;
    this.prepare = prepare;
    arrivals = new Arrivals(setup.workload(), setup.seed(), "w");
  }

  void start() {
    var prepares = setup.workload().prepares();
    if (prepares != null) {
      announce(arrivals.pending(setup.rate()).iterator(), prepares.ahead());
      announce(arrivals.falseAlarms(setup.rate()).iterator(), prepares.ahead());
    }
  }

  /** One that is due before the run has lasted for {@code ahead} seconds comes unprepared. */
  private void announce(Iterator<Arrival> alerts, double ahead) {
    while (alerts.hasNext()) {
      Arrival alert = alerts.next();
      if (alert.seconds() >= ahead) {
        long at = Agenda.START + Math.round((alert.seconds() - ahead) * 1_000);
        agenda.after(
            at - agenda.now(),
            () -> {
              prepare.accept(alert);
              announce(alerts, ahead);
            });
        return;
      }
    }
  }

  /** Charges the calls of each false alarm to the workflow that arrived next. */
  List<Sample> withFalseAlarms(List<Sample> samples, LabTools tools) {
    var charged = new ArrayList<>(samples);
    charged.sort(Comparator.comparingDouble(Sample::arrival));
    int next = 0;
    for (Arrival alarm : arrivals.falseAlarms(setup.rate()).toList()) {
      while (next < charged.size() && charged.get(next).arrival() < alarm.seconds()) {
        next++;
      }
      if (next < charged.size() && alarm.seconds() >= setup.workload().warmup()) {
        charged.set(next, charged.get(next).plus(tools.takeUsage(alarm.id())));
      }
    }
    return charged;
  }
}
