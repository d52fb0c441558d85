package dev.forkline.store.history;

import dev.forkline.core.codec.Slice;
import dev.forkline.runbook.json.Scratch;
import dev.forkline.store.failure.CorruptStoreException;
import dev.forkline.store.failure.FileFailedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's values, appended to files as they commit. A record keeps its address for good, and
 * leaves the disk only after it has been released by that address.
 *
 * <p>Nothing here syncs. A snapshot ends the open file and links them all, and its maker syncs it
 * before any log is dropped. Only a reader of the latest records waits for the writer.
 */
public final class HistoryFiles {
  private static final Scratch FRAMED = new Scratch();

  final Path directory;
  public final IntSupplier fileBytes;
  private final OpenFiles open;

  /** By first address. It is replaced, and never changed. */
  private volatile NavigableMap<Long, HistoryFile> files = new TreeMap<>();

  private volatile @Nullable GrowingFile head;
  private long nextAddress;
  private long nextNumber;

  /** The last snapshot links to the files with a lower number. */
  private long firstUnlinked;

  private final AtomicLong copiedBytes = new AtomicLong();
  private final AtomicLong erasedBytes = new AtomicLong();

  /** After it, addresses no longer match the open file. */
  private @Nullable FileFailedException failedWrite;

  public HistoryFiles(Path directory, IntSupplier fileBytes) throws IOException {
    this.directory = directory;
    this.fileBytes = fileBytes;
    open = new OpenFiles(directory);
    Inventory inventory = Inventory.in(directory);
    nextAddress = inventory.nextAddress();
    nextNumber = inventory.nextNumber();
    firstUnlinked = nextNumber;
    swap(List.of(), inventory.files());
  }

  public synchronized Extent append(Slice record) {
    if (failedWrite != null) {
      throw failedWrite;
    }
    GrowingFile to = head == null || head.file.size() >= head.fullBytes ? beginFile() : head;
    var extent = new Extent(nextAddress, RecordHeader.BYTES + record.length());
    byte[] framed = FRAMED.atLeast(extent.length());
    RecordHeader.put(ByteBuffer.wrap(framed), nextAddress, record);
    try {
      to.append(framed, extent.length());
    } catch (IOException e) {
      failedWrite = new FileFailedException(path(to.file), e);
      throw failedWrite;
    }
    nextAddress += extent.length();
    return extent;
  }

  private GrowingFile beginFile() {
    endFile();
    var file = new HistoryFile(takeNumber(), new long[] {nextAddress}, new int[] {0}, 0);
    try {
      head = new GrowingFile(file, path(file), fileBytes.getAsInt());
    } catch (IOException e) {
      throw new FileFailedException(path(file), e);
    }
    swap(List.of(), List.of(file));
    return head;
  }

  /** No file that exists now changes any more. */
  public synchronized void endFile() {
    if (failedWrite != null) {
      throw failedWrite;
    }
    GrowingFile ending = head;
    if (ending != null) {
      try {
        ending.finish();
      } catch (IOException e) {
        failedWrite = new FileFailedException(path(ending.file), e);
        throw failedWrite;
      }
      head = null; // Only now can readers do without it.
    }
  }

  public boolean has(Extent extent) {
    Map.Entry<Long, HistoryFile> home = files.floorEntry(extent.address());
    return home != null && home.getValue().offsetOf(extent) != HistoryFile.ABSENT;
  }

  /** Null once it has been released. {@code into} must have room for the whole extent. */
  public @Nullable Slice read(Extent extent, byte[] into) {
    while (true) {
      NavigableMap<Long, HistoryFile> all = files;
      Map.Entry<Long, HistoryFile> home = all.floorEntry(extent.address());
      int offset = home == null ? HistoryFile.ABSENT : home.getValue().offsetOf(extent);
      if (home == null || offset == HistoryFile.ABSENT) {
        return null;
      }
      HistoryFile file = home.getValue();
      try {
        return read(file, offset, extent, into);
      } catch (NoSuchFileException e) {
        if (files.containsValue(file)) { // Otherwise it has just been thinned.
          throw new FileFailedException(
              path(file), new CorruptStoreException(path(file) + " is missing", e));
        }
      } catch (IOException e) {
        if (!(e instanceof ClosedChannelException) || e instanceof ClosedByInterruptException) {
          throw new FileFailedException(path(file), e);
        }
      }
    }
  }

  private Slice read(HistoryFile file, int offset, Extent extent, byte[] into) throws IOException {
    GrowingFile growing = head;
    int onDisk =
        growing != null && growing.file.equals(file)
            ? growing.takeUnwritten(offset, extent.length(), into)
            : extent.length();
    var start = ByteBuffer.wrap(into, 0, onDisk);
    for (int read = 1; read > 0 && start.hasRemaining(); ) {
      read = open.channel(file).read(start, (long) offset + start.position());
    }
    if (start.hasRemaining() || !RecordHeader.isOf(extent, ByteBuffer.wrap(into))) {
      throw new CorruptStoreException(path(file) + " fails its checksum at " + offset, null);
    }
    if (RecordHeader.isStandIn(extent.address(), ByteBuffer.wrap(into), 0)) {
      throw new CorruptStoreException.BeyondRepair(
          path(file) + " has lost the record at " + offset);
    }
    return new Slice(into, 0, extent.length()).from(RecordHeader.BYTES);
  }

  /** Says that nothing needs the record any more. */
  public synchronized void release(Extent extent) {
    Map.Entry<Long, HistoryFile> home = files.floorEntry(extent.address());
    if (home != null) {
      home.getValue().release(extent);
    }
  }

  /** Those that no longer grow, in order. They hold every record that has been released. */
  public synchronized List<HistoryFile> ended() {
    if (head != null && head.file.releasedBytes() > 0) {
      endFile();
    }
    return List.copyOf((head == null ? files : files.headMap(head.file.firstAddress())).values());
  }

  synchronized long takeNumber() {
    return nextNumber++;
  }

  /**
   * Puts copies in the place of some files, unless one of their records has been released since
   * they had {@code keptBytes}. Whichever are then not needed are deleted.
   */
  public boolean replace(List<HistoryFile> old, long keptBytes, List<HistoryFile> copies)
      throws IOException {
    boolean current;
    synchronized (this) {
      current = old.stream().mapToLong(HistoryFile::keptBytes).sum() == keptBytes;
      if (current) {
        swap(old, copies);
        old.stream()
            .filter(file -> file.number < firstUnlinked)
            .forEach(file -> leaveToSnapshot(file.keptBytes(), file.releasedBytes()));
      }
    }
    for (HistoryFile file : current ? old : copies) {
      open.delete(file);
    }
    return current;
  }

  /** For a file that has been replaced, here or by the database. */
  public void leaveToSnapshot(long keptBytes, long releasedBytes) {
    copiedBytes.addAndGet(keptBytes);
    erasedBytes.addAndGet(releasedBytes);
  }

  /** What is on the disk twice: in the last snapshot's files, and in their copies. */
  public long copiedBytes() {
    return copiedBytes.get();
  }

  /** What only the last snapshot still holds. */
  public long erasedBytes() {
    return erasedBytes.get();
  }

  private void swap(List<HistoryFile> out, List<HistoryFile> in) {
    var next = new TreeMap<>(files);
    out.forEach(file -> next.remove(file.firstAddress()));
    in.forEach(file -> next.put(file.firstAddress(), file));
    files = next;
  }

  /** {@code replacesLast} is false for a backup, beside which the last snapshot stays. */
  public synchronized void linkInto(Path snapshot, boolean replacesLast) {
    if (nextAddress == 0) {
      return;
    }
    endFile();
    try {
      for (HistoryFile file : files.values()) {
        if (Files.size(path(file)) != file.size()) {
          throw new CorruptStoreException(path(file) + " has the wrong size", null);
        }
        Files.createLink(HistoryFile.in(snapshot, file.number), path(file));
      }
      new Inventory(nextAddress, nextNumber, List.copyOf(files.values())).writeTo(snapshot);
      if (replacesLast) {
        firstUnlinked = nextNumber;
        copiedBytes.set(0);
        erasedBytes.set(0);
      }
    } catch (IOException e) {
      throw new FileFailedException(snapshot.resolve(Inventory.NAME), e);
    }
  }

  public long bytes() {
    return files.values().stream().mapToLong(HistoryFile::size).sum();
  }

  public long releasedBytes() {
    return files.values().stream().mapToLong(HistoryFile::releasedBytes).sum();
  }

  public Path path(HistoryFile file) {
    return HistoryFile.in(directory, file.number);
  }

  /** What no snapshot has is lost, and is in the log. */
  public synchronized void close() throws IOException {
    open.closeAllBut(0);
    if (head != null) {
      head.abandon();
    }
  }
}
