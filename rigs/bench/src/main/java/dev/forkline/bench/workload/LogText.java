package dev.forkline.bench.workload;

import java.util.Random;

/** The text that pads a reply. It is cut from made-up log lines, so it compresses as logs do. */
final class LogText {
  static final int MAX_BYTES = 2 << 20;

  private static final String[] LEVELS = {"INFO", "INFO", "INFO", "WARN", "ERROR"};
  private static final String[] EVENTS = {
    "request served", "cache miss", "retrying upstream", "connection opened", "slow query",
    "token refreshed", "batch flushed", "deadline exceeded", "lease renewed", "pool resized"
  };
  private static final String LINES = lines();

  private LogText() {}

  static String cut(Draw draw, int leastBytes, int mostBytes) {
    int size = draw.size(leastBytes, mostBytes);
    int start = draw.and("start").below(LINES.length() - size);
    return LINES.substring(start, start + size);
  }

  private static String lines() {
    var random = new Random(0);
    var lines = new StringBuilder();
    for (long millis = 1_700_000_000_000L; lines.length() < 2 * MAX_BYTES; ) {
      millis += random.nextInt(40);
      lines.append(millis).append(' ').append(LEVELS[random.nextInt(LEVELS.length)]);
      lines.append(" host-").append(random.nextInt(400)).append(' ');
      lines.append(EVENTS[random.nextInt(EVENTS.length)]);
      lines.append(" trace=").append(Long.toHexString(random.nextLong()));
      lines.append(" took=").append(random.nextInt(2000)).append("ms\n");
    }
    return lines.toString();
  }
}
