package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** What the runbooks of one namespace share on this node. */
final class NamespaceRecord {
  /** Deleted tools leave names behind. Past this many, it starts afresh. */
  private static final int MAX_TOOLS = 4_096;

  final Calibration calibration = new Calibration();
  final ReplyStickiness persistence = new ReplyStickiness(null);
  final WastePrice price = new WastePrice(calibration);

  /** By tool. */
  final Map<String, Map<HedgeTime, HedgeRecord>> hedges = new ConcurrentHashMap<>();

  /** How many of its runbooks have a record. The lock of {@link TrackRecords} guards it. */
  int runbooks;

  private final AtomicInteger hedgesEpoch = new AtomicInteger();

  /** It changes when the records of hedges are replaced. */
  int hedgesEpoch() {
    return hedgesEpoch.get();
  }

  HedgeRecord hedges(String tool, HedgeTime time) {
    return requireNonNull(hedges(tool).get(time));
  }

  Map<HedgeTime, HedgeRecord> hedges(String tool) {
    Map<HedgeTime, HedgeRecord> known = hedges.get(tool);
    if (known == null) {
      if (hedges.size() >= MAX_TOOLS) {
        hedges.clear();
        hedgesEpoch.incrementAndGet();
      }
      known = hedges.computeIfAbsent(tool, _ -> blankRecords());
    }
    return known;
  }

  private static Map<HedgeTime, HedgeRecord> blankRecords() {
    var records = new EnumMap<HedgeTime, HedgeRecord>(HedgeTime.class);
    for (HedgeTime time : HedgeTime.values()) {
      records.put(time, new HedgeRecord(time));
    }
    return records;
  }
}
