package dev.forkline.bench.neighbour;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.bench.workload.Documents;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;

/** The bulk of a reply: time series as Prometheus sends them, which are costly to hold parsed. */
record Series(byte[] json, int count, Fingerprint ofUntagged) {
  private static final int SAMPLES = 8;
  private static final int ROOM_FOR_TAG = 64;
  private static final Map<Integer, Series> BY_SIZE = new ConcurrentHashMap<>();

  /** As many as fit in a reply of this size. */
  static Series of(int replyBytes) {
    return BY_SIZE.computeIfAbsent(replyBytes, Series::make);
  }

  /** Of the whole reply to a call with this tag. */
  Fingerprint reply(String tag) {
    return ofUntagged.with("tag", tag);
  }

  private static Series make(int replyBytes) {
    var random = new SplittableRandom(replyBytes);
    var all = new StringJoiner(",", "[", "]");
    int count = 0;
    for (var next = one(0, random);
        all.length() + next.length() + ROOM_FOR_TAG < replyBytes;
        next = one(++count, random)) {
      all.add(next);
    }
    var untagged = ("{\"result\":" + all + "}").getBytes(UTF_8);
    return new Series(
        all.toString().getBytes(UTF_8), count, Documents.read(untagged, Fingerprint.class));
  }

  private static String one(int pod, SplittableRandom random) {
    var series =
        new StringJoiner(",", "{\"metric\":{\"pod\":\"cart-" + pod + "\"},\"values\":[", "]}");
    for (int i = 0; i < SAMPLES; i++) {
      series.add("[" + (1_800_000_000 + 15 * i) + ",\"0." + random.nextInt(1000) + "\"]");
    }
    return series.toString();
  }
}
