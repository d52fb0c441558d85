package dev.forkline.worker.mcp;

import java.util.ArrayList;
import java.util.List;

/** Reads a finished stream of server-sent events. */
final class EventStream {
  private static final String DATA = "data:";

  private EventStream() {}

  /** The data of each whole event. */
  static List<String> data(String stream) {
    var events = new ArrayList<String>();
    var data = new StringBuilder();
    for (String line : stream.lines().toList()) {
      if (line.isEmpty() && !data.isEmpty()) {
        events.add(data.toString());
        data.setLength(0);
      } else if (line.startsWith(DATA)) {
        data.append(line, DATA.length(), line.length()).append('\n');
      }
    }
    return events;
  }
}
