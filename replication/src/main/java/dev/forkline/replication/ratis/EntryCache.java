package dev.forkline.replication.ratis;

import static dev.forkline.replication.ratis.Reflection.get;
import static dev.forkline.replication.ratis.Reflection.invoke;
import static dev.forkline.replication.ratis.Reflection.methodOf;
import static java.util.Objects.requireNonNull;

import dev.forkline.replication.disk.Segment;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogCache;
import org.jspecify.annotations.Nullable;

/**
 * Takes applied entries off the heap. Ratis would keep two segments of them for each group, and the
 * collector would copy every one.
 *
 * <p>Ratis cannot load a segment that it is still writing. So whoever may want an applied record of
 * the machine's must {@link #read} it here.
 */
final class EntryCache {
  /** By a leader, whose slower follower is seldom further behind. */
  private static final int KEPT_ENTRIES = 4;

  private static final Method SEGMENT = methodOf(SegmentedRaftLogCache.class, "getSegment", 1);
  private static final Method RECORD = methodOf(LogSegment.class, "getLogRecord", 1);
  private static final Method CACHED = methodOf(LogSegment.class, "getEntryFromCache", 1);
  private static final Method REMOVE = methodOf(LogSegment.class, "removeEntryCache", 2);
  private static final Method FILE = methodOf(LogSegment.class, "getFile", 0);
  private static final Method NAME = methodOf(RECORD.getReturnType(), "getTermIndex", 0);
  private static final Object AS_A_REMOVAL =
      Stream.of(REMOVE.getParameterTypes()[1].getEnumConstants())
          .filter(kind -> kind.toString().equals("REMOVE_CACHE"))
          .findFirst()
          .orElseThrow();

  private record Place(
      Object segment, Object record, Object name, @Nullable LogEntryProto cached) {}

  private final RaftLogBase log;
  private final Object segments;
  private long droppedThrough = Long.MAX_VALUE;

  EntryCache(RaftLog log) {
    this.log = (RaftLogBase) log;
    segments = get(log, "cache");
  }

  /** One thread calls this. */
  void dropApplied(long applied, boolean leads) {
    long through = Math.min(leads ? applied - KEPT_ENTRIES : applied, log.getFlushIndex());
    for (droppedThrough = Math.min(droppedThrough, applied); droppedThrough < through; ) {
      Place place = find(++droppedThrough);
      if (place != null && place.cached != null && place.cached.hasStateMachineLogEntry()) {
        invoke(REMOVE, place.segment, place.name, AS_A_REMOVAL);
      }
    }
  }

  @Nullable LogEntryProto read(long index) throws RaftLogIOException {
    Place place = find(index);
    if (place == null || place.cached != null) {
      return place == null ? null : place.cached;
    }
    try {
      long finished = (long) Reflection.call(get(log, "fileLogWorker"), "getSafeCacheEvictIndex");
      return index <= finished ? log.get(index) : fromDisk(place, index);
    } catch (IOException e) {
      throw new RaftLogIOException("entry " + index + " cannot be read", e);
    }
  }

  /** A segment's file is renamed some time after Ratis has closed it in memory. */
  private static LogEntryProto fromDisk(Place place, long index) throws IOException {
    long offset = (long) get(place.record, "offset");
    String whileOpen = "log_inprogress_" + get(place.segment, "startIndex");
    try {
      return Segment.entryAt(new File(fileOf(place).getParentFile(), whileOpen), offset, index);
    } catch (FileNotFoundException renamed) {
      return Segment.entryAt(fileOf(place), offset, index);
    }
  }

  private static File fileOf(Place place) {
    return (File) requireNonNull(invoke(FILE, place.segment));
  }

  private @Nullable Place find(long index) {
    try (var _ = log.readLock()) {
      Object segment = invoke(SEGMENT, segments, index);
      Object record = segment == null ? null : invoke(RECORD, segment, index);
      if (segment == null || record == null) {
        return null;
      }
      Object name = requireNonNull(invoke(NAME, record));
      return new Place(segment, record, name, (LogEntryProto) invoke(CACHED, segment, name));
    }
  }
}
