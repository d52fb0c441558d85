package dev.forkline.replication.ratis;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.replication.HostConfig.Tuning;
import dev.forkline.replication.disk.LogFiles;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.RetryCache;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where we depart from Ratis's defaults. By default it syncs before it acknowledges. */
final class Settings {
  private static final long MAX_SEGMENT_BYTES = 2 << 20;

  /** Each replica's open segment stays on the heap. It is smaller on a heap under 1 GiB. */
  private static final long HEAPS_SEGMENT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 512, EntryChunks.PART_BYTES, MAX_SEGMENT_BYTES);

  /** A newcomer counts towards commits once it is this close, so a wide gap would stall them. */
  static final int CATCH_UP_GAP = 50;

  private Settings() {}

  static RaftProperties of(Path logRoot, Tuning tuning, boolean alone) {
    var properties = storingIn(logRoot);
    RaftConfigKeys.Rpc.setType(properties, new Transport.Type());
    elections(properties, tuning.electionMillis());
    if (alone) {
      Rpc.setFirstElectionTimeoutMin(properties, millis(10));
      Rpc.setFirstElectionTimeoutMax(properties, millis(20));
    }
    log(properties, tuning);
    RaftServerConfigKeys.setStagingCatchupGap(properties, CATCH_UP_GAP);
    RaftServerConfigKeys.setStagingTimeout(properties, millis(30_000));
    LeaderElection.setMemberMajorityAdd(properties, true); // From one member to two.
    RetryCache.setExpiryTime(properties, millis(1_000)); // No append is ever retried.
    return properties;
  }

  /** Ratis would keep the path as text, split it at each comma, and expand any variable in it. */
  private static RaftProperties storingIn(Path logRoot) {
    return new RaftProperties() {
      @Override
      public List<File> getFiles(String key, List<File> fallback) {
        return key.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
            ? List.of(logRoot.toFile())
            : super.getFiles(key, fallback);
      }
    };
  }

  private static void elections(RaftProperties properties, long electionMillis) {
    Rpc.setTimeoutMin(properties, millis(electionMillis));
    Rpc.setTimeoutMax(properties, millis(electionMillis * 3 / 2));
    // A leader that lost its majority may have the longest log, and then no other can win.
    LeaderElection.setLeaderStepDownWaitTime(properties, millis(stepDownMillis(electionMillis)));
    // Ratis would shut down for good after a pause of a minute.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, DAYS));
  }

  /** A leader also steps down after a pause of the process that is this long. */
  static long stepDownMillis(long electionMillis) {
    return electionMillis * 3;
  }

  static long segmentBytes(Tuning tuning) {
    return Math.min(HEAPS_SEGMENT_BYTES, tuning.snapshotEveryBytes());
  }

  private static void log(RaftProperties properties, Tuning tuning) {
    var segment = SizeInBytes.valueOf(segmentBytes(tuning));
    Log.setSegmentSizeMax(properties, segment);
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf(1)); // See LogFiles.stretchSegment.
    Log.setSegmentCacheNumMax(properties, 1);
    Log.setSegmentCacheSizeMax(properties, segment);
    Log.Appender.setBufferByteLimit(properties, LogFiles.MAX_RECORD);
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(LogFiles.MAX_RECORD.getSize() + 8));
    // Room for all the parts of the largest entry, each of which Ratis rounds up to a megabyte.
    RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("256MB"));
    Log.setQueueByteLimit(properties, SizeInBytes.valueOf("128MB"));
    Log.setPurgeGap(properties, 1);
    Log.setLogMetadataEnabled(properties, false); // It would log each commit, in a second round.
    Log.setAppendEntriesComposeEnabled(properties, false); // Intake takes one request at a time.
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, MILLISECONDS);
  }
}
