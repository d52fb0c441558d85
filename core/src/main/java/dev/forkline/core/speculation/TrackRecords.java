package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.predictor.Predictor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The runbooks whose lessons are in memory. An idle one moves to the archive with the predictor's
 * tables for it, and comes back at its next use.
 */
final class TrackRecords {
  /** So many stay however idle they are, which spares a small cluster all moving. */
  static final int KEPT_IDLE = 256;

  /** At a few KiB each. Past this many, the one that was run longest ago is forgotten. */
  private static final int MAX_RUNBOOKS = 16_384;

  private static final String SHARED = "";

  private record Name(String namespace, String runbook) {}

  private final Predictor predictor;
  private final LessonArchive archive;

  /** Used longest ago first. Its lock also guards {@link #namespaces} and {@link #round}. */
  private final LinkedHashMap<Name, TrackRecord> records = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<String, NamespaceRecord> namespaces = new HashMap<>();
  private int round;

  TrackRecords(Predictor predictor, LessonArchive archive) {
    this.predictor = predictor;
    this.archive = archive;
  }

  /** For a workflow of this node. */
  TrackRecord use(String namespace, String runbook) {
    TrackRecord known = find(namespace, runbook);
    return known != null ? known : open(namespace, runbook, true);
  }

  /** For what another node has seen. Null if this one has no use for it. */
  @Nullable TrackRecord hearOf(String namespace, String runbook) {
    TrackRecord known = find(namespace, runbook);
    return known != null || !archive.isHome(namespace) ? known : open(namespace, runbook, false);
  }

  private @Nullable TrackRecord find(String namespace, String runbook) {
    synchronized (records) {
      TrackRecord known = records.get(new Name(namespace, runbook));
      if (known != null) {
        known.usedInRound = round;
      }
      return known;
    }
  }

  private TrackRecord open(String namespace, String runbook, boolean mayFetch) {
    TrackRecord record;
    boolean isFirst;
    synchronized (records) {
      TrackRecord known = find(namespace, runbook);
      if (known != null) {
        return known;
      }
      if (records.size() >= MAX_RUNBOOKS) {
        remove(records.firstEntry().getValue());
      }
      NamespaceRecord shared = namespaces.computeIfAbsent(namespace, _ -> new NamespaceRecord());
      isFirst = shared.runbooks++ == 0;
      record = new TrackRecord(namespace, runbook, shared);
      record.usedInRound = round;
      records.put(new Name(namespace, runbook), record);
    }
    if (isFirst) {
      take(archive.read(namespace, SHARED));
    }
    byte[] saved = archive.read(namespace, runbook);
    take(saved);
    if (mayFetch && (saved == null || !archive.isHome(namespace))) {
      archive.fetch(namespace, runbook);
    }
    return record;
  }

  private void take(byte @Nullable [] saved) {
    if (saved != null) {
      try {
        load(Codec.decode(saved, Learning.Saved.class));
      } catch (RuntimeException unreadable) {
        // As from another predictor. It is learned again, which must not cost a leader its term.
      }
    }
  }

  void load(Learning.Saved saved) {
    saved.records().forEach(each -> open(each.namespace(), each.runbook(), false).load(each));
    saved.predictor().forEach(predictor::load);
    for (Lesson.Hedged hedged : requireNonNullElse(saved.hedges(), List.<Lesson.Hedged>of())) {
      NamespaceRecord shared;
      synchronized (records) {
        shared = namespaces.get(hedged.namespace());
      }
      if (shared != null) {
        shared.hedges(hedged.tool(), hedged.time()).learn(hedged.payoff());
      }
    }
  }

  /** All that this node knows of one runbook, for {@link #load}. */
  byte @Nullable [] save(String namespace, String runbook) {
    TrackRecord known = find(namespace, runbook);
    return known == null ? archive.read(namespace, runbook) : save(known);
  }

  private byte[] save(TrackRecord record) {
    List<byte[]> tables =
        record.topics().stream().map(predictor::save).filter(Objects::nonNull).toList();
    return Codec.encode(new Learning.Saved(List.of(record.save()), tables, null, null));
  }

  /** Moves out those that have not been used since the call before. One thread at a time. */
  void archiveIdle() {
    List<TrackRecord> idle;
    int last;
    synchronized (records) {
      last = round++;
      idle =
          records.values().stream()
              .limit(Math.max(0, records.size() - KEPT_IDLE))
              .takeWhile(record -> record.usedInRound < last)
              .toList();
    }
    for (TrackRecord record : idle) {
      // Written first, so that whoever misses it in memory finds it there.
      boolean isHome = archive.isHome(record.namespace);
      if (isHome) {
        archive.write(record.namespace, record.runbook, save(record));
      }
      boolean wasLast;
      synchronized (records) {
        wasLast = record.usedInRound < last && remove(record);
      }
      if (wasLast && isHome && !record.shared.hedges.isEmpty()) {
        var shared = new Learning.Saved(List.of(), List.of(), record.hedgesSeen(), null);
        archive.write(record.namespace, SHARED, Codec.encode(shared));
      }
    }
  }

  void forget(Predicate<String> namespaces) {
    synchronized (records) {
      all().stream().filter(record -> namespaces.test(record.namespace)).forEach(this::remove);
    }
  }

  /** Whether it was the last of its namespace. */
  private boolean remove(TrackRecord record) {
    if (!records.remove(new Name(record.namespace, record.runbook), record)) {
      return false;
    }
    record.isOut = true;
    record.topics().forEach(predictor::forget);
    return --record.shared.runbooks == 0 && namespaces.remove(record.namespace) != null;
  }

  List<TrackRecord> all() {
    synchronized (records) {
      return List.copyOf(records.values());
    }
  }

  /** Copies of the archived ones too, which a look does not bring back. */
  List<TrackRecord> in(String namespace) {
    var found = new HashMap<String, TrackRecord>();
    all().stream()
        .filter(record -> record.namespace.equals(namespace))
        .forEach(record -> found.put(record.runbook, record));
    for (String runbook : archive.runbooks(namespace)) {
      byte[] bytes = found.containsKey(runbook) ? null : archive.read(namespace, runbook);
      if (bytes != null) {
        for (TrackRecord.Saved saved : Codec.decode(bytes, Learning.Saved.class).records()) {
          found.put(runbook, new TrackRecord(namespace, runbook, new NamespaceRecord()));
          requireNonNull(found.get(runbook)).load(saved);
        }
      }
    }
    return new ArrayList<>(found.values());
  }
}
