package dev.forkline.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;

/** The text that pads a reply. It is cut from made-up log lines, so it compresses as logs do. */
record LogText(int start, int end) {
  static final int MAX_BYTES = 2 << 20;

  private static final String[] LEVELS = {"INFO", "INFO", "INFO", "WARN", "ERROR"};
  private static final String[] EVENTS = {
    "request served", "cache miss", "retrying upstream", "connection opened", "slow query",
    "token refreshed", "batch flushed", "deadline exceeded", "lease renewed", "pool resized"
  };
  private static final String LINES = lines();

  /** The same in JSON, where only a line's end needs an escape. */
  private static final byte[] ESCAPED = LINES.replace("\n", "\\n").getBytes(UTF_8);

  private static final int[] LINE_ENDS =
      IntStream.range(0, LINES.length()).filter(i -> LINES.charAt(i) == '\n').toArray();
  private static final byte[] BEFORE = ",\"text\":\"".getBytes(UTF_8);
  private static final byte[] AFTER = "\"}".getBytes(UTF_8);

  static LogText cut(Draw draw, int leastBytes, int mostBytes) {
    int size = draw.size(leastBytes, mostBytes);
    int start = draw.and("start").below(LINES.length() - size);
    return new LogText(start, start + size);
  }

  String value() {
    return LINES.substring(start, end);
  }

  /** Adds it as {@code text} to a JSON object that is not empty. */
  byte[] addTo(byte[] object) {
    int from = escaped(start);
    int length = escaped(end) - from;
    return ByteBuffer.allocate(object.length - 1 + BEFORE.length + length + AFTER.length)
        .put(object, 0, object.length - 1)
        .put(BEFORE)
        .put(ESCAPED, from, length)
        .put(AFTER)
        .array();
  }

  private static int escaped(int index) {
    int found = Arrays.binarySearch(LINE_ENDS, index);
    return index + (found < 0 ? -found - 1 : found);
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
