package dev.forkline.coordinator.placement;

import dev.forkline.replication.Member;
import dev.forkline.transport.config.NodeConfig;

/**
 * A coordinator, as other nodes reach it. Addresses are {@code host:port}.
 *
 * @param zone coordinators in one zone may fail together
 */
public record Contact(String id, String zone, String linkAddress, String replicationAddress) {

  /** The coordinator that a config file describes. */
  public static Contact of(NodeConfig config) {
    var duties = (NodeConfig.Coordinator) config.duties();
    return new Contact(
        config.id(),
        config.zone(),
        duties.advertise().toString(),
        duties.advertisedReplication().toString());
  }

  public Member member() {
    return new Member(id, replicationAddress);
  }
}
