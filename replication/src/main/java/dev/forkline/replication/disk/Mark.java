package dev.forkline.replication.disk;

import dev.forkline.replication.recovery.MarkStamp;
import dev.forkline.replication.recovery.Position;
import dev.forkline.replication.recovery.Trust;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A bound on all that one replica has promised on this machine. It misses what a start elsewhere
 * promised, so it counts only if peers confirm it. Thread-safe.
 */
public final class Mark {
  static final int BYTES = 64;

  private final Marks file;
  private final int group;
  private long name;
  private long serial;
  private Trust.Bound bound;

  /** Takes up what an earlier start has left. */
  public Mark(Marks file, int group) throws IOException {
    this.file = file;
    this.group = group;
    var left = ByteBuffer.allocate(BYTES);
    file.read(group, left.array());
    name = left.getLong();
    serial = left.getLong();
    bound = new Trust.Bound(left.getLong(), new Position(left.getLong(), left.getLong()));
  }

  public synchronized Trust.Bound bound() {
    return bound;
  }

  /** For a replica that is about to be trusted on other proof. The old bound may be anyone's. */
  public synchronized void startFrom(Trust.Bound proven) throws IOException {
    bound = proven;
    rename();
  }

  /** No peer confirms it until it has heard a new stamp. */
  public synchronized void rename() throws IOException {
    name = ThreadLocalRandom.current().nextLong();
    save();
  }

  public synchronized void raise(long term, Position synced) throws IOException {
    var raised =
        new Trust.Bound(
            Math.max(term, bound.term()), bound.owed().reaches(synced) ? bound.owed() : synced);
    if (!raised.equals(bound)) {
      file.write(group, bytes(raised));
      bound = raised;
    }
  }

  /** Empty if no peer has ever heard of this mark. */
  public synchronized Optional<MarkStamp> lastStamp(long nanos) {
    return serial == 0 ? Optional.empty() : Optional.of(new MarkStamp(name, serial, nanos));
  }

  public synchronized MarkStamp nextStamp(long nanos) throws IOException {
    serial++;
    save();
    return new MarkStamp(name, serial, nanos);
  }

  private void save() throws IOException {
    file.write(group, bytes(bound));
  }

  private byte[] bytes(Trust.Bound of) {
    return ByteBuffer.allocate(BYTES)
        .putLong(name)
        .putLong(serial)
        .putLong(of.term())
        .putLong(of.owed().term())
        .putLong(of.owed().index())
        .array();
  }
}
