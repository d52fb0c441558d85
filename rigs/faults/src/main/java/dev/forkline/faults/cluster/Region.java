package dev.forkline.faults.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Where a run with regions has its nodes. A pool's workers are in none. */
enum Region {
  EAST,
  WEST,
  WITNESS;

  /** Longer than any fault but the one that is to cause a rebuild. */
  static final Duration REPLACE_AFTER = Duration.ofSeconds(25);

  /** The first coordinator is the witness. The others, like the workers, take turns. */
  static Region of(Node node) {
    int number = Integer.parseInt(node.id().substring(1));
    return node.isCoordinator() && number == 0 ? WITNESS : number % 2 == 0 ? EAST : WEST;
  }

  String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  List<Node> among(List<Node> nodes) {
    return nodes.stream().filter(node -> !node.isOfPool() && of(node) == this).toList();
  }
}
