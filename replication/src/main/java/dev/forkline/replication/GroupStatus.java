package dev.forkline.replication;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows of its group.
 *
 * @param members empty until a new or wiped replica has learned them
 * @param ready whether this replica has caught up and votes
 * @param waitingFor why it is not ready, in words for an operator; null if it is
 * @param lag on the leader, how many entries each other member lacks; otherwise empty
 */
public record GroupStatus(
    int group,
    Role role,
    @Nullable String leader,
    long term,
    long appliedIndex,
    List<Member> members,
    boolean ready,
    @Nullable String waitingFor,
    Map<String, Long> lag) {

  public enum Role {
    LEADER,
    FOLLOWER,
    CANDIDATE,
    /** Has restarted, and neither votes nor counts towards a commit yet. */
    RECOVERING,
    /** Stopped by its disk or its machine. It keeps trying to start again. */
    STOPPED
  }

  /** What an operator does about a group that waits for a replica. */
  public static final String START_OR_RECOVER =
      "Start any coordinator that is down. If you cannot, see \"forkline recover\".";

  /** What a replica waits for while it is one of a majority that has lost its data. */
  public static final String CONSENT = "consent to a loss, since most of its replicas are empty";

  /** What a shard waits for before it can choose a new {@link Era}. */
  public static final String METADATA = "the metadata group";

  /** {@link #waitingFor}, with what to do if the group may be unable to go on by itself. */
  public String waitWithAdvice() {
    if (CONSENT.equals(waitingFor)) {
      return CONSENT + ". Bring a lost disk back, or run \"forkline recover --accept-loss\".";
    }
    return waitingFor + (role == Role.RECOVERING && leader == null ? ". " + START_OR_RECOVER : "");
  }
}
