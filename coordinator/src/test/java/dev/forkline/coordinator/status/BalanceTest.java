package dev.forkline.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Placement;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class BalanceTest {
  private static final List<String> FIVE = List.of("a", "b", "c", "d", "e");

  /** The metadata group grows to five only once no node runs the first release. */
  @Test
  void aMoveThatWaitsForAnUpgradeLeavesTheClusterBalanced() {
    Topology topology =
        Topology.found("test", 1, 3, FIVE.stream().limit(3).map(BalanceTest::contact).toList())
            .with(contact("d"))
            .with(contact("e"));
    topology = Placement.next(topology, FIVE, List.of(), Formats.FIRST).settled();
    Map<String, NodeStatus> accounts =
        FIVE.stream().collect(Collectors.toMap(id -> id, BalanceTest::account));

    assertThat(Balance.isReached(topology, Formats.FIRST, List.of(), accounts)).isTrue();
    assertThat(Balance.isReached(topology, Formats.SECOND, List.of(), accounts)).isFalse();
  }

  private static NodeStatus account(String id) {
    return new NodeStatus(
        id, null, null, 0, 0, 0, 0, 0, 0, 0, 0, null, List.of(), List.of(), null, null);
  }

  private static Contact contact(String id) {
    return new Contact(id, "z", id + ":1", id + ":2");
  }
}
