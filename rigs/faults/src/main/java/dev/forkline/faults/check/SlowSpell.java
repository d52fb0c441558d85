package dev.forkline.faults.check;

import dev.forkline.faults.record.Fault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A time throughout which the run's own tools were slow. It joins the probes that overlap. */
record SlowSpell(long began, long ended) {
  static List<SlowSpell> among(List<Fault> faults) {
    List<SlowSpell> spells = new ArrayList<>();
    for (Fault probe :
        faults.stream()
            .filter(Fault::slowsTools)
            .sorted(Comparator.comparingLong(Fault::began))
            .toList()) {
      var spell = new SlowSpell(probe.began(), probe.ended());
      if (!spells.isEmpty() && spells.getLast().ended >= spell.began) {
        SlowSpell last = spells.removeLast();
        spell = new SlowSpell(last.began, Math.max(last.ended, spell.ended));
      }
      spells.add(spell);
    }
    return spells;
  }

  boolean covers(long from, long to) {
    return began <= from && to <= ended;
  }

  long microsWithin(long from, long to) {
    return Math.max(0, Math.min(ended, to) - Math.max(began, from));
  }
}
