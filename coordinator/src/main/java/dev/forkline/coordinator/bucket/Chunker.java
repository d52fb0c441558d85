package dev.forkline.coordinator.bucket;

import dev.forkline.coordinator.bucket.Recipe.Series;
import dev.forkline.coordinator.bucket.Recipe.SeriesFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Covers a series of files with chunks: with those of the last backup wherever their bytes occur,
 * and with new ones between. A chunk is used whole or not at all, so none keeps a deleted byte.
 */
final class Chunker {
  /** Stores bytes that no earlier chunk covers. */
  interface Sink {
    Chunk store(byte[] bytes) throws IOException;
  }

  /** A quiet series gains a small chunk with each backup. So many at its end are made into one. */
  static final int SMALL_CHUNKS_JOINED = 64;

  private static final int SMALL_BYTES = 64 << 10;
  private static final int SCAN_BYTES = 64 << 10;
  private static final int FILTER_BITS = 18;

  private record Placed(long at, Chunk chunk) {}

  private final JoinedFiles now;

  /** The earlier chunks that lie in unchanged files, by where they are now. */
  private final NavigableMap<Long, Chunk> placed = new TreeMap<>();

  /** The others, by their openings. Each is compared once, which bounds the work. */
  private final Map<Long, List<Chunk>> sought = new HashMap<>();

  private final BitSet maybeSought = new BitSet();

  Chunker(JoinedFiles now, Series earlier, Predicate<Chunk> isInBucket) {
    this.now = now;
    NavigableMap<Long, @Nullable Long> shifts = shiftsSince(earlier.files());
    long start = 0;
    for (Chunk chunk : withoutSmallEnd(earlier.chunks())) {
      if (isInBucket.test(chunk)) {
        note(chunk, start, shifts);
      }
      start += chunk.length();
    }
  }

  /** From each of these earlier places on, how far the bytes have moved; null if it is unknown. */
  private NavigableMap<Long, @Nullable Long> shiftsSince(List<SeriesFile> earlier) {
    var starts = new HashMap<SeriesFile, Long>();
    now.files.forEach((start, file) -> starts.put(file, start));
    var shifts = new TreeMap<Long, @Nullable Long>();
    long start = 0;
    for (SeriesFile file : earlier) {
      Long moved = starts.get(file);
      Long shift = moved == null ? null : moved - start;
      if (shifts.isEmpty() || !Objects.equals(shifts.lastEntry().getValue(), shift)) {
        shifts.put(start, shift);
      }
      start += file.size();
    }
    return shifts;
  }

  private void note(Chunk chunk, long start, NavigableMap<Long, @Nullable Long> shifts) {
    var ofItsEnd = Objects.requireNonNull(shifts.lowerEntry(start + chunk.length()));
    if (ofItsEnd.getKey() <= start && ofItsEnd.getValue() != null) {
      placed.put(start + ofItsEnd.getValue(), chunk);
    } else if (chunk.length() >= Chunk.OPENING_BYTES) {
      sought.computeIfAbsent(chunk.opening(), _ -> new ArrayList<>()).add(chunk);
      maybeSought.set(bitOf(chunk.opening()));
    }
  }

  private static List<Chunk> withoutSmallEnd(List<Chunk> chunks) {
    int small = (int) chunks.reversed().stream().takeWhile(it -> it.length() < SMALL_BYTES).count();
    return small < SMALL_CHUNKS_JOINED ? chunks : chunks.subList(0, chunks.size() - small);
  }

  List<Chunk> cover(Sink sink) throws IOException {
    var chunks = new ArrayList<Chunk>();
    for (long at = 0; at < now.size; ) {
      Chunk known = placed.get(at);
      long gapEnd = Objects.requireNonNullElse(placed.ceilingKey(at), now.size);
      long newEnd = Math.min(gapEnd, at + Chunk.MAX_BYTES);
      Placed next = known != null ? new Placed(at, known) : find(at, newEnd, gapEnd);
      newEnd = next == null ? newEnd : next.at();
      if (newEnd > at) {
        chunks.add(sink.store(now.read(at, newEnd)));
      }
      at = newEnd;
      if (next != null) {
        chunks.add(next.chunk());
        at += next.chunk().length();
      }
    }
    return chunks;
  }

  /** The first sought chunk that starts in {@code from} to {@code before}, and ends by the last. */
  private @Nullable Placed find(long from, long before, long endsBy) throws IOException {
    long scanEnd = Math.min(endsBy, before + Chunk.OPENING_BYTES - 1);
    long opening = 0;
    for (long block = from; block < scanEnd && !sought.isEmpty(); block += SCAN_BYTES) {
      byte[] bytes = now.read(block, Math.min(scanEnd, block + SCAN_BYTES));
      for (int i = 0; i < bytes.length; i++) {
        opening = Chunk.roll(opening, bytes[i]);
        long start = block + i + 1 - Chunk.OPENING_BYTES;
        if (maybeSought.get(bitOf(opening)) && start >= from) {
          Chunk found = compare(opening, start, endsBy);
          if (found != null) {
            return new Placed(start, found);
          }
        }
      }
    }
    return null;
  }

  private @Nullable Chunk compare(long opening, long start, long endsBy) throws IOException {
    while (sought.containsKey(opening)) {
      List<Chunk> alike = sought.get(opening);
      Chunk chunk = alike.removeFirst();
      if (alike.isEmpty()) {
        sought.remove(opening);
      }
      long end = start + chunk.length();
      if (end <= endsBy && chunk.holds(now.read(start, end))) {
        return chunk;
      }
    }
    return null;
  }

  private static int bitOf(long opening) {
    return (int) (opening >>> (Long.SIZE - FILTER_BITS));
  }
}
