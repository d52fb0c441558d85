package dev.forkline.sim.lab;

/**
 * One workflow of a lab run. Times are seconds.
 *
 * @param serial its wait, one step at a time and with no overhead
 * @param ceiling its wait with every guess right and no overhead
 * @param needed what its serial run takes of the tools
 * @param high whether its priority is high
 */
public record Sample(
    double arrival,
    double waited,
    double serial,
    double ceiling,
    Usage used,
    Usage needed,
    boolean high) {

  Sample plus(Usage more) {
    var sum =
        new Usage(
            used.calls() + more.calls(),
            used.hedges() + more.hedges(),
            used.seconds() + more.seconds());
    return new Sample(arrival, waited, serial, ceiling, sum, needed, high);
  }
}
