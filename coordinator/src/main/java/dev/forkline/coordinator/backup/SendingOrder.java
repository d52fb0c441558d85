package dev.forkline.coordinator.backup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/**
 * A checkpoint keeps each file on the disk until it is sent. So those go first that expiry would
 * free first: the tables, and then the oldest history of all shards.
 */
final class SendingOrder {
  private static final String HISTORY = "history-";

  /** {@code youth} is from 0 to 1 among its shard's history files, and less for any other. */
  record Entry(Checkpoints.Taken checkpoint, String name, long size, double youth) {}

  private SendingOrder() {}

  static List<Entry> of(List<Checkpoints.Taken> checkpoints) {
    var all = new ArrayList<Entry>();
    for (Checkpoints.Taken taken : checkpoints) {
      var byNumber =
          new TreeMap<String, Long>(
              Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
      byNumber.putAll(taken.files());
      double histories = byNumber.keySet().stream().filter(it -> it.startsWith(HISTORY)).count();
      int older = 0;
      for (var file : byNumber.entrySet()) {
        double youth = file.getKey().startsWith(HISTORY) ? older++ / histories : -1;
        all.add(new Entry(taken, file.getKey(), file.getValue(), youth));
      }
    }
    all.sort(Comparator.comparingDouble(Entry::youth));
    return all;
  }
}
