package dev.forkline.core.shard.workflow;

import dev.forkline.core.state.Progress.OwedNotice;

/**
 * Tells someone, through a runbook's own tool, that a workflow has failed, is in doubt or has
 * ended.
 */
interface Notifier {
  /** Whether its runbook would tell anybody of this. */
  boolean isWanted(OwedNotice news);

  /** Whether it is worked out, and has room. If not, the workflow is woken to ask again. */
  boolean isReady(OwedNotice news);

  /**
   * Begins its write, however long that holds the leader.
   *
   * @param cleared false if the cluster of a backup may have sent it
   */
  void send(OwedNotice news, boolean cleared);

  /** Gives up the room of one that is no longer to be sent. */
  void giveBack();
}
