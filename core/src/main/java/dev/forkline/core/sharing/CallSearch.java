package dev.forkline.core.sharing;

import dev.forkline.core.state.CallId;
import org.jspecify.annotations.Nullable;

/** One read's search for a call. Its node's lock guards every field. */
public final class CallSearch {
  private final SharedReads sharedReads;
  private final SharedQuery query;
  private final Runnable onNews;
  private boolean looking;

  Requirement requirement;

  /** The open call that it waits for, or the answered one that it may take. */
  @Nullable SharedCall match;

  /** Whether it may call the tool. */
  boolean cleared;

  /** {@code onNews} runs on any thread, under the lock, when its guidance has changed. */
  public CallSearch(
      SharedReads sharedReads, SharedQuery query, Requirement requirement, Runnable onNews) {
    this.sharedReads = sharedReads;
    this.query = query;
    this.requirement = requirement;
    this.onNews = onNews;
  }

  /** {@code wouldCall} says that the read would call the tool now, if no other call will do. */
  public Guidance look(Requirement latest, boolean wouldCall, long now) {
    synchronized (sharedReads) {
      requirement = latest;
      looking = true;
      sharedReads.board(query).place(this, wouldCall, now);
      sharedReads.finish(now);
      looking = false;
      if (match == null) {
        return cleared ? new Guidance.CallTool() : new Guidance.StandBy();
      }
      SharedCall.Success success = match.success();
      return success == null ? new Guidance.Join(match) : new Guidance.Take(match, success);
    }
  }

  /**
   * Offers a call whose order has not left yet, and must be {@link SharedReads#conclude concluded}.
   * Returns false if this node offers enough for the query already.
   */
  public boolean offer(CallId call, long keepMillis, long now) {
    synchronized (sharedReads) {
      boolean offered = sharedReads.board(query).offer(this, call, keepMillis, now);
      sharedReads.finish(now);
      return offered;
    }
  }

  /** How many reads at this node wait for the one open call; 0 if there is another already. */
  public int crowd() {
    synchronized (sharedReads) {
      return sharedReads.board(query).crowd();
    }
  }

  /** It wants no call any more, until it looks again. */
  public void leave(long now) {
    synchronized (sharedReads) {
      sharedReads.board(query).remove(this, now);
      sharedReads.finish(now);
    }
  }

  void tell() {
    if (!looking) {
      onNews.run();
    }
  }
}
