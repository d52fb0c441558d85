package dev.forkline.coordinator.placement;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.replication.Member;
import dev.forkline.transport.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator, as other nodes reach it. Addresses are {@code host:port}.
 *
 * @param zone coordinators in one zone of one region may fail together
 * @param namedRegion null for the default one
 * @param witness true or null
 */
public record Contact(
    String id,
    String zone,
    String linkAddress,
    String replicationAddress,
    @Since(Formats.SIXTH) @Nullable String namedRegion,
    @Since(Formats.SIXTH) @Nullable Boolean witness) {

  /** One in the default region. */
  public Contact(String id, String zone, String linkAddress, String replicationAddress) {
    this(id, zone, linkAddress, replicationAddress, null, null);
  }

  /** The coordinator that a config file describes. */
  public static Contact of(NodeConfig config) {
    var duties = (NodeConfig.Coordinator) config.duties();
    return new Contact(
        config.id(),
        config.zone(),
        duties.advertise().toString(),
        duties.advertisedReplication().toString(),
        config.region().equals(NodeConfig.DEFAULT_REGION) ? null : config.region(),
        duties.witness() ? true : null);
  }

  public String region() {
    return requireNonNullElse(namedRegion, NodeConfig.DEFAULT_REGION);
  }

  public boolean isWitness() {
    return witness != null;
  }

  /** Zones of two regions may have the same name. */
  boolean sharesZoneWith(Contact other) {
    return zone.equals(other.zone) && region().equals(other.region());
  }

  /** As much of it as this format holds. */
  public Contact in(int format) {
    return format >= Formats.SIXTH ? this : new Contact(id, zone, linkAddress, replicationAddress);
  }

  public Member member() {
    return new Member(id, replicationAddress);
  }

  /** The metadata's lineage is a digest of this text, which must stay that of earlier releases. */
  @Override
  public String toString() {
    return "Contact[id=%s, zone=%s, linkAddress=%s, replicationAddress=%s%s%s]"
        .formatted(
            id,
            zone,
            linkAddress,
            replicationAddress,
            namedRegion == null ? "" : ", region=" + namedRegion,
            isWitness() ? ", witness" : "");
  }
}
