package dev.forkline.faults.cluster;

import dev.forkline.faults.record.Clock;
import java.net.URI;
import java.time.Duration;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Drops packets between nodes with nftables, inside a network namespace of the run's own. Clients
 * and tools stay reachable, so a node that is cut off is still asked, and can still send a write.
 */
final class Firewall {
  /** Which of a node's connections go silent. */
  enum Cut {
    DIALLED,
    ACCEPTED,
    BOTH
  }

  /** A coordinator takes three ports. The first is for clients, and these are the others. */
  enum Ports {
    LINKS,
    RAFT,
    BOTH;

    String of(Node coordinator) {
      int api = URI.create(coordinator.api()).getPort();
      return switch (this) {
        case LINKS -> "" + (api + 1);
        case RAFT -> "" + (api + 2);
        case BOTH -> (api + 1) + "," + (api + 2);
      };
    }
  }

  private static final Pattern DROPPED = Pattern.compile("packets [1-9]");

  private final LocalCluster cluster;

  Firewall(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Cuts a node off for a time, which counts from the first packet that the kernel drops. */
  void cut(Node node, Cut cut, long millis) {
    var rules = new StringBuilder();
    if (cut != Cut.ACCEPTED) {
      var others = cluster.coordinators().stream().filter(other -> !other.equals(node));
      Function<Node, String> ports =
          node.isOfPool() ? it -> "" + URI.create(it.api()).getPort() : Ports.BOTH::of;
      rules.append(dialled(node, others.map(ports).collect(Collectors.joining(","))));
    }
    if (cut != Cut.DIALLED && node.isCoordinator()) {
      rules.append(
          "tcp dport {%1$s} counter drop; tcp sport {%1$s} counter drop; "
              .formatted(Ports.BOTH.of(node)));
    }
    drop(node, rules.toString(), millis);
  }

  /** Cuts only what passes between a node and one coordinator. */
  void cutLink(Node node, Node coordinator, Ports ports, long millis) {
    String back = node.isCoordinator() ? dialled(coordinator, ports.of(node)) : "";
    drop(node, dialled(node, ports.of(coordinator)) + back, millis);
  }

  private static String dialled(Node by, String ports) {
    return "meta skgid %d tcp dport {%s} counter drop; ".formatted(by.group(), ports);
  }

  private static void drop(Node node, String rules, long millis) {
    String table = "inet cut_" + node.id();
    Shell.run(
        "nft",
        "table %s { chain out { type filter hook output priority 0; %s}; }"
            .formatted(table, rules));
    try {
      if (!Clock.await(
          Duration.ofMinutes(1),
          () -> DROPPED.matcher(Shell.run("nft", "list table " + table)).find())) {
        throw new IllegalStateException("No packet of " + node.id() + " was dropped.");
      }
      Clock.sleep(millis);
    } finally {
      Shell.run("nft", "delete table " + table);
    }
  }
}
