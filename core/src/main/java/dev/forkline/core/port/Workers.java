package dev.forkline.core.port;

import dev.forkline.core.room.ReadRoom;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The workers that this node has links to. */
public interface Workers {
  /** A worker that is up and not draining, for one call; null if there is none. */
  @Nullable WorkerId pick();

  /** Those that are up, draining or not, in a repeatable order. */
  List<WorkerId> all();

  /** Whether it is up and not draining. */
  boolean takesCalls(WorkerId worker);

  /** The last reading of the worker's own monotonic clock that reached this node. */
  long clockMillis(WorkerId worker);

  /** Whether this node hears no worker and the fault may be its own, so silence says nothing. */
  default boolean isCutOff() {
    return false;
  }

  /** What the reads of the node's leaders may hold together. A leader asks for it once. */
  default ReadRoom readRoom() {
    return ReadRoom.unlimited();
  }

  /** The same for their steps' evaluated arguments. */
  default ArgsRoom argsRoom() {
    return ArgsRoom.unlimited();
  }

  /**
   * The first seals this node's calls, and any may have sealed an earlier leader's. There is none
   * until the cluster has the fourth format.
   */
  List<SealKey> sealKeys();

  /** What a worker told this node of an original while no log could hold it; or null. */
  default @Nullable String unloggedDigest(CallId original) {
    return null;
  }

  /** Whether this incarnation is known for certain to have exited. Asking may start a check. */
  boolean hasStopped(WorkerId worker);
}
