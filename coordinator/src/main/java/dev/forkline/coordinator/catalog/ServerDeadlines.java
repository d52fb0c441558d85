package dev.forkline.coordinator.catalog;

import java.util.Iterator;

/** The shortest deadline that depends on each server, over all namespaces. Thread-safe. */
final class ServerDeadlines {
  /** A shard's thread asks, and a namespace may have to be read from the disk. */
  private static final int MAX_READ_AT_ONCE = 8;

  private final Iterator<Volume> unread;
  private final Deadlines all = new Deadlines();

  ServerDeadlines(Volumes volumes) {
    unread = volumes.all().iterator();
  }

  /** It is 0 until every namespace has been read. Each call reads a few more. */
  synchronized long at(String server, long now) {
    for (int read = 0; unread.hasNext() && read < MAX_READ_AT_ONCE; ) {
      Volume volume = unread.next();
      read += volume.knowsItsDeadlines() ? 0 : 1;
      all.addServersOf(volume.deadlines());
    }
    return unread.hasNext() ? 0 : all.shortestAt(server, now);
  }
}
