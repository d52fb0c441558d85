package dev.forkline.e2e.integration;

import java.util.Random;

/**
 * The metrics of a made-up shop, for Prometheus to scrape. Every value is drawn afresh at each
 * scrape, so with enough noise the worst upstream, pod and node change from one to the next.
 */
final class Shop {
  static final int SERVICES = 10;
  private static final int BACKENDS = 6;
  private static final int NODES = 5;
  private static final double[] RANKS = {1, 0.6, 0.35};

  /** While set, front-0 has enough errors to fire the alert. */
  volatile boolean failing;

  /** While set, the backends' pods have almost no errors. */
  volatile boolean calm;

  private final Random random = new Random(1);
  private final double noise;

  /**
   * @param noise the standard deviation of each value's logarithm
   */
  Shop(double noise) {
    this.noise = noise;
  }

  synchronized String scrape() {
    var text = new StringBuilder();
    for (int rank = 0; rank < RANKS.length; rank++) {
      for (int service = 0; service < SERVICES; service++) {
        double errors = (failing && service == 0 ? 5000 : 20) * RANKS[rank];
        String series =
            "upstream:errors:rate5m{service=\"front-%d\",upstream=\"back-%d\"}"
                .formatted(service, (service + rank) % BACKENDS);
        sample(text, series, errors, noise);
      }
      for (int backend = 0; backend < BACKENDS; backend++) {
        String pod = "pod=\"back-%d-%d\"".formatted(backend, rank);
        double errors = (calm ? 0.01 : 12) * RANKS[rank];
        sample(
            text,
            "pod:errors:rate5m{service=\"back-%d\",%s}".formatted(backend, pod),
            errors,
            noise);
        sample(
            text,
            "kube_pod_info{%s,node=\"node-%d\"}".formatted(pod, (backend + 2 * rank) % NODES),
            1,
            0);
      }
      for (int node = 0; node < NODES; node++) {
        String series =
            "pod:cpu:rate5m{node=\"node-%d\",pod=\"batch-%d-%d\"}".formatted(node, node, rank);
        sample(text, series, 6 * RANKS[rank], noise);
      }
    }
    for (int node = 0; node < NODES; node++) {
      String series = "node:cpu_busy:rate5m{node=\"node-%d\"}".formatted(node);
      sample(text, series, node == NODES - 1 ? 0.6 : 0.95, noise / 8);
    }
    return text.toString();
  }

  private void sample(StringBuilder text, String series, double usual, double spread) {
    text.append(series)
        .append(' ')
        .append(usual * Math.exp(spread * random.nextGaussian()))
        .append('\n');
  }
}
