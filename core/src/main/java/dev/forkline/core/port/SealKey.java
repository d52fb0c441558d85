package dev.forkline.core.port;

/** A secret of the coordinators, under which leaders seal the names of their calls. */
public record SealKey(long high, long low) {
  /** For a leader whose workers are played in its own process, and so never lie. */
  public static final SealKey PUBLIC = new SealKey(0, 0);

  /** From 32 hexadecimal digits or more. */
  public static SealKey parse(String hex) {
    return new SealKey(
        Long.parseUnsignedLong(hex, 0, 16, 16), Long.parseUnsignedLong(hex, 16, 32, 16));
  }

  @Override
  public String toString() {
    return "a key of seals";
  }
}
