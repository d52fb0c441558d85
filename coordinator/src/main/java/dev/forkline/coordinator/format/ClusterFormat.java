package dev.forkline.coordinator.format;

import dev.forkline.coordinator.process.Halt;
import dev.forkline.core.codec.Formats;
import dev.forkline.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The highest format that this node knows its cluster to have reached. Thread-safe. */
public final class ClusterFormat {
  private final DataFormat label;
  private final Network network;
  private volatile int format;

  public ClusterFormat(DataFormat label, Network network) {
    this.label = label;
    this.network = network;
    useLabel();
  }

  public int get() {
    return format;
  }

  /** Shuts older releases out of this node's disk and links, and only then uses the format. */
  public void reached(int next) {
    if (next > label.get()) {
      Halt.onFailure("labelling the data directory", () -> raise(next)).run();
    }
  }

  private synchronized void raise(int next) {
    try {
      label.raiseTo(next);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    useLabel();
  }

  /** Takes up the label, which a founding raises by itself. */
  public synchronized void useLabel() {
    int needed = Math.max(Formats.OLDEST_LINKED, label.get());
    network.refuseOlderThan(needed);
    network.reached(needed);
    format = needed;
  }
}
