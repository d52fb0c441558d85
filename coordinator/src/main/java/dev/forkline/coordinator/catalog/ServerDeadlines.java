package dev.forkline.coordinator.catalog;

import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.ToolAddress;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/** The shortest deadline that depends on each server, over all namespaces. Thread-safe. */
final class ServerDeadlines {
  /** A shard's thread asks, and a namespace may have to be read from the disk. */
  private static final int MAX_READ_AT_ONCE = 8;

  private final Iterator<Volume> unread;
  private final Map<String, Long> byServer = new HashMap<>();

  ServerDeadlines(Volumes volumes) {
    unread = volumes.all().iterator();
  }

  /** It is 0 until every namespace has been read. Each call reads a few more. */
  synchronized long at(String server) {
    for (int read = 0; unread.hasNext() && read < MAX_READ_AT_ONCE; ) {
      Volume volume = unread.next();
      Map<String, Long> known = volume.deadlines;
      if (known == null) {
        known = in(volume.open().namespace);
        volume.deadlines = known;
        read++;
      }
      known.forEach((name, millis) -> byServer.merge(name, millis, Math::min));
    }
    return unread.hasNext() ? 0 : byServer.getOrDefault(server, Long.MAX_VALUE);
  }

  private static Map<String, Long> in(Namespace namespace) {
    var found = new HashMap<String, Long>();
    for (Namespace.RunbookEntry runbook : namespace.runbooks().values()) {
      long millis = Runbook.deadlineMillisOf(runbook.current().source());
      for (String name : runbook.tools()) {
        Tool tool = millis > 0 ? namespace.tool(name) : null;
        if (tool != null) {
          found.merge(ToolAddress.of(tool).server(), millis, Math::min);
        }
      }
    }
    return Map.copyOf(found);
  }
}
