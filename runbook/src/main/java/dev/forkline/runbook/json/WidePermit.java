package dev.forkline.runbook.json;

import java.util.concurrent.Semaphore;

/**
 * One parse's leave to pack a very wide object. Its members are nodes in a map until it ends, at up
 * to 15 times their text, so only a few such parses fit a heap. None waits for anything else.
 */
final class WidePermit {
  private static final int FEW_MEMBERS = 10_000;
  private static final long HEAP_BYTES_EACH = 256 << 20;
  private static final Semaphore PERMITS =
      new Semaphore((int) Math.max(1, Runtime.getRuntime().maxMemory() / HEAP_BYTES_EACH), true);

  private boolean taken;

  /** May block this thread. */
  void takeFor(int members) {
    if (members > FEW_MEMBERS && !taken) {
      PERMITS.acquireUninterruptibly();
      taken = true;
    }
  }

  void giveBack() {
    if (taken) {
      PERMITS.release();
      taken = false;
    }
  }
}
