package dev.forkline.core.guard.servers;

/** Whether a rejected read has met a guess at the same request, which its tool may not allow. */
public enum GuessedCopy {
  NONE,
  ASKING,
  POSSIBLE
}
