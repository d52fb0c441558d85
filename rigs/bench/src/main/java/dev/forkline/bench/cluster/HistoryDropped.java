package dev.forkline.bench.cluster;

import java.io.IOException;

/** A 410: the workflow has ended, and the cluster no longer has its steps. */
public final class HistoryDropped extends IOException {
  private static final long serialVersionUID = 1;

  HistoryDropped(String message) {
    super(message);
  }
}
