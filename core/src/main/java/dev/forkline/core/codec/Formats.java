package dev.forkline.core.codec;

/** The formats of what a cluster stores and sends. Each holds all of the one before it. */
public final class Formats {
  /** The first build of release 0.1, at commit c462a9c. */
  public static final int FIRST = 1;

  /** The last build of release 0.1, at commit db653faf. */
  public static final int SECOND = 2;

  /** The first build of release 0.2, at commit 467f7b0b. */
  public static final int THIRD = 3;

  /** The last build of release 0.2, at commit 76b0e516. */
  public static final int FOURTH = 4;

  /** Release 0.3. */
  public static final int FIFTH = 5;

  /** Release 0.4. */
  public static final int SIXTH = 6;

  /** Data of an older format still opens, but its nodes cannot run beside this build. */
  public static final int OLDEST_LINKED = FIFTH;

  /** The newest that this build reads. */
  public static final int NEWEST = SIXTH;

  private Formats() {}

  /** Tells a user why something new is refused while the cluster has an older format. */
  public static String needsUpgrade(String what) {
    return what
        + " needs every node to run this release. `forkline status` says what the upgrade waits for.";
  }
}
