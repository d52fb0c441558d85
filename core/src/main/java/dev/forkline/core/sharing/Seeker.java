package dev.forkline.core.sharing;

import dev.forkline.core.state.CallId;
import org.jspecify.annotations.Nullable;

/** One read's search for a call. Its node's lock guards every field. */
public final class Seeker {
  private final Commons commons;
  private final SharedQuery query;
  private final Runnable onNews;
  private boolean looking;

  Requirement requirement;

  /** The open call that it waits for, or the answered one that it may take. */
  @Nullable SharedCall match;

  /** Whether it may call the tool. */
  boolean cleared;

  /** {@code onNews} runs on any thread, under the lock, when its guidance has changed. */
  public Seeker(Commons commons, SharedQuery query, Requirement requirement, Runnable onNews) {
    this.commons = commons;
    this.query = query;
    this.requirement = requirement;
    this.onNews = onNews;
  }

  /** {@code wouldCall} says that the read would call the tool now, if no other call will do. */
  public Guidance look(Requirement latest, boolean wouldCall, long now) {
    synchronized (commons) {
      requirement = latest;
      looking = true;
      commons.board(query).place(this, wouldCall, now);
      commons.finish(now);
      looking = false;
      if (match == null) {
        return cleared ? new Guidance.CallTool() : new Guidance.StandBy();
      }
      SharedCall.Success success = match.success();
      return success == null ? new Guidance.Join(match) : new Guidance.Take(match, success);
    }
  }

  /**
   * Offers a call whose order has not left yet, and must be {@link Commons#conclude concluded}.
   * Returns false if this node offers enough for the query already.
   */
  public boolean offer(CallId call, long keepMillis, long now) {
    synchronized (commons) {
      boolean offered = commons.board(query).offer(this, call, keepMillis, now);
      commons.finish(now);
      return offered;
    }
  }

  /** How many reads at this node wait for the one open call; 0 if there is another already. */
  public int crowd() {
    synchronized (commons) {
      return commons.board(query).crowd();
    }
  }

  /** It wants no call any more, until it looks again. */
  public void leave(long now) {
    synchronized (commons) {
      commons.board(query).remove(this, now);
      commons.finish(now);
    }
  }

  void tell() {
    if (!looking) {
      onNews.run();
    }
  }
}
