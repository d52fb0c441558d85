package dev.forkline.coordinator.peers;

import dev.forkline.coordinator.placement.Contact;
import dev.forkline.transport.Link;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The links whose other end has the token, and yet is not the member that it says it is.
 *
 * <p>A beat names its cluster only if its sender's disk does. So one that names none may be from an
 * empty directory that was given a taken id. If it were believed, that id would have two votes.
 */
final class UnknownPeers {
  private static final Logger LOG = LoggerFactory.getLogger(UnknownPeers.class);

  /** A node that has restarted is a stranger too, but only until its last life falls silent. */
  private static final int BEATS_BEFORE_LOGGING = 10;

  private final Contact self;
  private final Map<Link, Long> ignoredBeats = new ConcurrentHashMap<>();
  private final Set<Link> namesakes = ConcurrentHashMap.newKeySet();
  private volatile @Nullable String cluster;
  private volatile boolean clusterNamed;
  private volatile Map<String, Contact> members = Map.of();

  UnknownPeers(Contact self) {
    this.self = self;
  }

  @Nullable String cluster() {
    return cluster;
  }

  boolean hasHeardOfACluster() {
    return clusterNamed || cluster != null;
  }

  void belongTo(String clusterId) {
    cluster = clusterId;
  }

  void expect(Map<String, Contact> coordinators) {
    members = coordinators;
  }

  /** {@code rival} is the last beat of another process with the sender's id, if that one lives. */
  void judge(Link link, Frame.Beat beat, Frame.@Nullable Beat rival) {
    if (beat.cluster() != null) {
      clusterNamed = true;
    }
    if (beat.contact().id().equals(self.id()) && !beat.contact().equals(self)) {
      namesakes.add(link);
    }
    String objection = objection(link, beat, rival);
    if (objection == null) {
      ignoredBeats.remove(link);
    } else if (ignoredBeats.merge(link, 1L, Long::sum) == BEATS_BEFORE_LOGGING) {
      LOG.error(
          "Ignoring {} at {}: {}", beat.contact().id(), beat.contact().linkAddress(), objection);
    }
  }

  /** A seed may also be this very node, under another name. */
  boolean includes(Link link) {
    return link.peer().id().equals(self.id()) || ignoredBeats.containsKey(link);
  }

  /** Whether a coordinator at other addresses has this node's id. */
  boolean hasNamesake() {
    return !namesakes.isEmpty();
  }

  void closed(Link link) {
    ignoredBeats.remove(link);
    namesakes.remove(link);
  }

  /** Whether the beat gives a member new addresses, with no disk to show that it is that member. */
  static boolean displaces(Frame.Beat beat, Map<String, Contact> members) {
    Contact said = beat.contact();
    Contact known = members.get(said.id());
    return beat.cluster() == null
        && known != null
        && !(known.linkAddress().equals(said.linkAddress())
            && known.member().equals(said.member()));
  }

  private @Nullable String objection(Link link, Frame.Beat beat, Frame.@Nullable Beat rival) {
    String ours = cluster;
    if (ours != null && beat.cluster() != null && !ours.equals(beat.cluster())) {
      return "it belongs to cluster %s, not to %s. One of the two data directories is from another cluster: stop that node, or empty it. After a restore, keep the one that `restore` was run on."
          .formatted(beat.cluster(), ours);
    } else if (namesakes.contains(link)) {
      return "this coordinator has that id too. Stop the one that came later, and give it a new id.";
    } else if (displaces(beat, members)) {
      return "that id is taken by a member at other addresses, whose data this one lacks. Give it a new id.";
    } else if (rival != null && (rival.cluster() != null || beat.cluster() == null)) {
      return "another coordinator is running with that id, at %s. Stop the one that came later, and give it a new id and an empty data directory."
          .formatted(rival.contact().linkAddress());
    }
    return null;
  }
}
