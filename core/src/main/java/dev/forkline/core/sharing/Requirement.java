package dev.forkline.core.sharing;

import org.jspecify.annotations.Nullable;

/**
 * The commit rule for shared reads: which calls one workflow may use. Times are on its node's
 * clock.
 *
 * @param after the call's owner must have heard of this before it ordered the call; null if the
 *     workflow has done nothing that the read must follow
 * @param sentFrom an older call would break {@code fresh_for}
 * @param answeredFrom an older reply would break {@code share_for}
 * @param joinFrom the workflow will not wait for an open call that is older
 */
public record Requirement(
    @Nullable Milestone after, long sentFrom, long answeredFrom, long joinFrom) {

  /** {@code node} is the workflow's coordinator. */
  boolean isMetBy(SharedCall call, String node) {
    Milestone heard = call.after().get(node);
    boolean follows = after == null || (heard != null && heard.hasReached(after));
    SharedCall.Success success = call.success();
    return follows
        && call.sentAt() >= sentFrom
        && (success == null ? call.sentAt() >= joinFrom : success.answeredAt() >= answeredFrom);
  }

  /** Whether every call that meets {@code other} meets this too. */
  boolean isNoStricterThan(Requirement other) {
    return (after == null || (other.after != null && other.after.hasReached(after)))
        && sentFrom <= other.sentFrom
        && answeredFrom <= other.answeredFrom
        && joinFrom <= other.joinFrom;
  }
}
