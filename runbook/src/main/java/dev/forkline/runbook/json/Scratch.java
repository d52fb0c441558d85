package dev.forkline.runbook.json;

/** An array that each thread uses again and again, and that so stays in its processor's cache. */
public final class Scratch extends ThreadLocal<byte[]> {
  private static final int MAX_KEPT_BYTES = 96 << 10;

  @Override
  protected byte[] initialValue() {
    return new byte[0];
  }

  /** It is lent until this thread's next call. */
  public byte[] atLeast(int bytes) {
    byte[] kept = get();
    if (kept.length >= bytes) {
      return kept;
    }
    var larger = new byte[Math.max(bytes, Math.min(2 * kept.length, MAX_KEPT_BYTES))];
    if (larger.length <= MAX_KEPT_BYTES) {
      set(larger);
    }
    return larger;
  }
}
