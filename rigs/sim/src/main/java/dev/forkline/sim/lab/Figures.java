package dev.forkline.sim.lab;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Some workflows, set against their serial runs.
 *
 * @param p50 how many times shorter the median wait is
 * @param ceiling the same with every guess right
 * @param calls how many times as many calls the tools got
 * @param mean how many times shorter the mean wait is
 * @param toolTime how many times as long the tools worked
 * @param hedges the share of the calls that were hedges
 */
public record Figures(
    int workflows,
    double p50,
    double p99,
    double ceiling,
    double calls,
    double mean,
    double toolTime,
    double hedges) {
  public static Figures of(List<Sample> samples) {
    double serial = quantile(samples, Sample::serial, 0.5);
    double calls = sum(samples, sample -> sample.used().calls());
    return new Figures(
        samples.size(),
        serial / quantile(samples, Sample::waited, 0.5),
        quantile(samples, Sample::serial, 0.99) / quantile(samples, Sample::waited, 0.99),
        serial / quantile(samples, Sample::ceiling, 0.5),
        calls / sum(samples, sample -> sample.needed().calls()),
        sum(samples, Sample::serial) / sum(samples, Sample::waited),
        sum(samples, sample -> sample.used().seconds())
            / sum(samples, sample -> sample.needed().seconds()),
        sum(samples, sample -> sample.used().hedges()) / calls);
  }

  private static double sum(List<Sample> samples, ToDoubleFunction<Sample> of) {
    return samples.stream().mapToDouble(of).sum();
  }

  static double quantile(List<Sample> samples, ToDoubleFunction<Sample> of, double share) {
    return samples.stream().mapToDouble(of).sorted().toArray()[(int) (samples.size() * share)];
  }
}
