package dev.forkline.faults.cluster;

import dev.forkline.faults.record.Clock;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  /**
   * Cuts some nodes off from all others while something is done. The answers are dropped too, and
   * so is what the kernel sends for a process that has been killed. A pool's workers dial as
   * clients.
   */
  void cutOff(List<Node> inside, Runnable meanwhile) {
    var outside = new ArrayList<>(cluster.members());
    outside.removeAll(inside);
    String rules =
        noteDials(inside, outside)
            + noteDials(outside, inside)
            + "tcp sport . tcp dport @cut counter drop; tcp dport . tcp sport @cut counter drop; ";
    drop(
        inside.getFirst(),
        "set cut { type inet_service . inet_service; flags dynamic; size 65535; }; ",
        rules,
        meanwhile);
  }

  private static String noteDials(List<Node> from, List<Node> to) {
    return "meta skgid {%s} tcp dport {%s} add @cut { tcp sport . tcp dport }; "
        .formatted(
            from.stream().map(node -> "" + node.group()).collect(Collectors.joining(",")),
            to.stream()
                .filter(Node::isCoordinator)
                .map(Ports.BOTH::of)
                .collect(Collectors.joining(",")));
  }

  private static String dialled(Node by, String ports) {
    return "meta skgid %d tcp dport {%s} counter drop; ".formatted(by.group(), ports);
  }

  private static void drop(Node node, String rules, long millis) {
    drop(node, "", rules, () -> Clock.sleep(millis));
  }

  private static void drop(Node node, String sets, String rules, Runnable meanwhile) {
    String table = "inet cut_" + node.id();
    Shell.run(
        "nft",
        "table %s { %schain out { type filter hook output priority 0; %s}; }"
            .formatted(table, sets, rules));
    try {
      if (!Clock.await(
          Duration.ofMinutes(1),
          () -> DROPPED.matcher(Shell.run("nft", "list table " + table)).find())) {
        throw new IllegalStateException("No packet of " + node.id() + " was dropped.");
      }
      meanwhile.run();
    } finally {
      Shell.run("nft", "delete table " + table);
    }
  }
}
