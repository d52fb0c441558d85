package dev.forkline.core.guard;

/**
 * Something that a ledger has asked of its log. The log runs it, from its own thread, when done.
 */
final class PendingLogWrite<T> implements Runnable {
  final T what;
  final long askedAt;
  private final Runnable wake;
  private volatile boolean done;

  PendingLogWrite(T what, long askedAt, Runnable wake) {
    this.what = what;
    this.askedAt = askedAt;
    this.wake = wake;
  }

  @Override
  public void run() {
    done = true;
    wake.run();
  }

  boolean isDone() {
    return done;
  }
}
