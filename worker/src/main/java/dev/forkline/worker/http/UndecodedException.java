package dev.forkline.worker.http;

import java.io.IOException;

/** A body could not be decoded whole. The message is for the user. */
public final class UndecodedException extends IOException {
  private static final long serialVersionUID = 1;

  private final byte[] start;

  UndecodedException(String message, byte[] start) {
    super(message);
    this.start = start;
  }

  /** As far as it was decoded, which may still show what it is. It may end inside a secret. */
  public byte[] start() {
    return start;
  }
}
