package dev.forkline.core.speculation;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What the runbooks of one namespace share on this node. */
final class NamespaceRecord {
  /** Deleted tools leave names behind. Past this many, it starts afresh. */
  private static final int MAX_HEDGE_RECORDS = 8_192;

  record Hedges(String tool, HedgeTime time) {}

  final Calibration calibration = new Calibration();
  final WastePrice price = new WastePrice(calibration);
  final Map<Hedges, HedgeRecord> hedges = new ConcurrentHashMap<>();

  /** How many of its runbooks have a record. The lock of {@link TrackRecords} guards it. */
  int runbooks;

  HedgeRecord hedges(String tool, HedgeTime time) {
    var key = new Hedges(tool, time);
    HedgeRecord known = hedges.get(key);
    if (known == null && hedges.size() >= MAX_HEDGE_RECORDS) {
      hedges.clear();
    }
    return known != null ? known : hedges.computeIfAbsent(key, _ -> new HedgeRecord(time));
  }
}
