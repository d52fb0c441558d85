package dev.forkline.sim.world;

import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Collectors;

/** One seed's faults. Leaving most out lets the others go deep instead of drowning each other. */
public final class Mix {
  private final Map<Fault, Double> rates = new EnumMap<>(Fault.class);

  Mix(Dice dice) {
    boolean coordinatorsOnly = dice.chance(0.15);
    double share = coordinatorsOnly ? 0.7 : dice.oneOf(0.1, 0.3, 0.3, 0.5, 0.8);
    for (Fault fault : Fault.values()) {
      if ((!coordinatorsOnly || Fault.OF_COORDINATORS.contains(fault)) && dice.chance(share)) {
        rates.put(fault, fault.highestRate * dice.fraction());
      }
    }
    // Chance alone rarely leaves a write with a sleeping worker for as long as it takes to resolve
    // it.
    if (!coordinatorsOnly && dice.chance(0.15)) {
      insistOn(Fault.WORKER_PAUSE);
      insistOn(Fault.FORCED_RESOLVE);
    }
  }

  /** Switches a fault on at its highest rate. */
  public void insistOn(Fault fault) {
    rates.put(fault, fault.highestRate);
  }

  /** Switches every fault off. */
  public void clear() {
    rates.clear();
  }

  double rate(Fault fault) {
    return rates.getOrDefault(fault, 0.0);
  }

  public boolean has(Fault fault) {
    return rates.containsKey(fault);
  }

  public boolean harmsOnlyCoordinators() {
    return Fault.OF_COORDINATORS.containsAll(rates.keySet());
  }

  @Override
  public String toString() {
    return rates.entrySet().stream()
        .map(rate -> rate.getKey() + " " + Math.round(rate.getValue() * 100) + "%")
        .collect(Collectors.joining(", ", "[", "]"));
  }
}
