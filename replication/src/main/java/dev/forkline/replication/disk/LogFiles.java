package dev.forkline.replication.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.forkline.replication.recovery.Roster;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.SizeInBytes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory where Ratis keeps a log, in segments named {@code log_FIRST-LAST} and {@code
 * log_inprogress_FIRST}.
 */
public final class LogFiles {
  /** No entry of Ratis's log is larger. */
  public static final SizeInBytes MAX_RECORD = SizeInBytes.valueOf("768KB");

  private static final Logger LOG = LoggerFactory.getLogger(LogFiles.class);
  private static final String OPEN = "log_inprogress_";
  private static final Pattern VOTE_FILE =
      Pattern.compile("(?:#.*\\n)*term=(\\d{1,18})\\nvotedFor=[\\w.-]*\\n");
  private static final int HEADER_BYTES = 8;
  private static final int CHECKSUM_BYTES = 4;

  private final Path dir;
  private final Path damaged;
  private @Nullable OpenSegment namedSegment;
  private boolean setAsideBefore;

  LogFiles(Path dir, Path damaged) {
    this.dir = dir;
    this.damaged = damaged;
  }

  /**
   * Ratis syncs a new segment's bytes but not its name. Call this before each of its syncs, from
   * the thread that writes the log.
   */
  public synchronized void syncSegmentName() throws IOException {
    if (namedSegment == null || !namedSegment.isInPlace()) {
      releaseSegment();
      Disk.sync(dir);
      var open = Disk.list(dir).stream().filter(LogFiles::isOpen).findAny();
      namedSegment = open.isPresent() ? OpenSegment.hold(open.get()) : null;
    }
  }

  /** Call this once Ratis has closed the log. */
  public synchronized void releaseSegment() throws IOException {
    if (namedSegment != null) {
      namedSegment.close();
      namedSegment = null;
    }
  }

  /**
   * Ratis renames its vote file into place, and does not sync the name: a power cut would bring the
   * vote before back. Returns the term that is now safe from that.
   */
  public long syncVote() throws IOException {
    long term = votedTerm();
    Disk.sync(dir);
    return term;
  }

  /** Roughly, since Ratis may be renaming or deleting a segment meanwhile. */
  public long bytes() throws IOException {
    return Disk.list(dir).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /**
   * Leaves the longest sound run of entries that follows the snapshot, all synced. A write torn by
   * a power cut looks just like rot, and may strike every replica at once, so the entries before
   * the damage must stay. Losing those after it only makes this an older disk.
   */
  Tip repair(Roster first, @Nullable Snapshot snapshot) throws IOException {
    Disk.createDirectories(dir);
    Tip tip = Tip.of(first, snapshot);
    long base = snapshot == null ? -1 : snapshot.position().index();
    var segments = new ArrayList<>(segments());
    while (segments.size() > 1 && first(segments.get(1).getPath()) <= base + 1) {
      Files.delete(segments.removeFirst().getPath());
    }
    long next = segments.isEmpty() ? 0 : Math.min(first(segments.getFirst().getPath()), base + 1);
    boolean sound = true;
    for (LogSegmentPath segment : segments) {
      if (sound && first(segment.getPath()) == next) {
        var run = new Run(next, tip);
        sound = keepSoundPart(segment, run);
        next = run.next;
        tip = run.tip;
      } else {
        sound = false;
        setAside(segment.getPath());
      }
    }
    if (next <= base) {
      clear(); // Ratis cannot continue a log that ends before its snapshot.
    }
    resetMetadata(snapshot, tip.last().term());
    Disk.sync(dir);
    return tip;
  }

  void clear() throws IOException {
    for (LogSegmentPath segment : segments().reversed()) {
      Files.delete(segment.getPath());
    }
    Disk.createDirectories(dir);
    Disk.sync(dir);
  }

  /** The entries read so far from the start of a segment. */
  private static final class Run {
    long next;
    long bytes = HEADER_BYTES;

    Tip tip;

    Run(long first, Tip before) {
      next = first;
      tip = before;
    }

    void add(LogEntryProto entry) {
      if (entry.getIndex() != next) {
        throw new IllegalStateException("entry " + next + " is missing");
      }
      next++;
      tip = tip.then(entry);
      bytes += CodedOutputStream.computeMessageSizeNoTag(entry) + CHECKSUM_BYTES;
    }
  }

  /** Returns whether the log may go on in a later segment. */
  private boolean keepSoundPart(LogSegmentPath segment, Run run) throws IOException {
    Path file = segment.getPath();
    long first = run.next;
    if (readsToItsEnd(segment, run)
        && (isOpen(file) || file.endsWith("log_" + first + "-" + (run.next - 1)))) {
      Disk.sync(file); // Ratis counts all that it finds as synced.
      return !isOpen(file);
    }
    LOG.warn("{} is damaged from entry {} on; the rest will be fetched again", file, run.next);
    Files.copy(file, aside(file));
    try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(run.bytes).force(true);
    }
    if (run.next == first) {
      Files.delete(file);
    } else {
      Disk.rename(file, dir.resolve(OPEN + first));
    }
    return false;
  }

  private static boolean readsToItsEnd(LogSegmentPath segment, Run run) throws IOException {
    // A file that cannot even be opened says nothing about its bytes, and must not be cut.
    Files.newInputStream(segment.getPath()).close();
    try {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          MAX_RECORD,
          CorruptionPolicy.EXCEPTION,
          null,
          run::add);
      return true;
    } catch (IOException | RuntimeException damage) {
      LOG.debug("Cannot read {}", segment, damage);
      return false;
    }
  }

  /**
   * The vote file may be damaged like any other, and recovery does not rely on it. The members are
   * taken from the snapshot, since the log that Ratis noted them from may just have been cut.
   */
  private void resetMetadata(@Nullable Snapshot snapshot, long lastTerm) throws IOException {
    if (votedTerm() < lastTerm) {
      Files.writeString(dir.resolve("raft-meta"), "term=" + lastTerm + "\nvotedFor=\n");
    }
    Path members = dir.resolve("raft-meta.conf");
    if (snapshot == null) {
      Files.deleteIfExists(members);
    } else {
      Files.write(members, snapshot.manifest().configuration());
    }
  }

  /** Negative if the vote file is missing or damaged. */
  private long votedTerm() throws IOException {
    Path file = dir.resolve("raft-meta");
    var vote = VOTE_FILE.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
    return vote.matches() ? Long.parseLong(vote.group(1)) : -1;
  }

  private void setAside(Path file) throws IOException {
    LOG.warn("{} does not follow on from the log before it, and is set aside", file);
    Files.move(file, aside(file));
  }

  /** Only what the latest repair set aside is kept, which bounds the room that damage takes. */
  private Path aside(Path file) throws IOException {
    Path place = damaged.resolve(file.getFileName());
    if (!setAsideBefore) {
      Disk.delete(damaged);
      setAsideBefore = true;
    }
    Files.createDirectories(damaged);
    return place;
  }

  private List<LogSegmentPath> segments() throws IOException {
    return Disk.list(dir).stream()
        .map(LogSegmentPath::matchLogSegment)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
        .toList();
  }

  private static boolean isOpen(Path file) {
    return file.getFileName().toString().startsWith(OPEN);
  }

  private static long first(Path segment) {
    return Long.parseLong(segment.getFileName().toString().replaceAll("^\\D+(\\d+).*", "$1"));
  }
}
