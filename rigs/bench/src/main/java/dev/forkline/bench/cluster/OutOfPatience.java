package dev.forkline.bench.cluster;

import java.io.IOException;

/** The cluster was still refusing a request, or silent, at its deadline. */
public final class OutOfPatience extends IOException {
  private static final long serialVersionUID = 1;

  OutOfPatience(String message) {
    super(message);
  }
}
