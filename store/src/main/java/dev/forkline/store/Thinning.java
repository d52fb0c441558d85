package dev.forkline.store;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One round of taking released records off the disk. Most files go whole. What another still holds,
 * such as the steps of a workflow that waits for days, is copied out first.
 */
final class Thinning {
  /** Each snapshot ends a file, so a quiet shard has many small ones. So many become one. */
  private static final int FILES_WORTH_JOINING = 4;

  /** The oldest file is copied in every round, so a joined one stays a small part of them all. */
  private static final int JOINED_FILES_IN_ALL = 64;

  private static final int MIN_JOINED_BYTES = 1 << 20;

  private final HistoryFiles files;
  private final BooleanSupplier givenUp;
  private final Runnable onErased;
  private final CopyRoom copyRoom;
  private @Nullable FileFailedException failure;

  Thinning(HistoryFiles files, CopyRoom copyRoom, BooleanSupplier givenUp, Runnable onErased) {
    this.files = files;
    this.copyRoom = copyRoom;
    this.givenUp = givenUp;
    this.onErased = onErased;
  }

  /**
   * Leaves at most so many released bytes, in the files that would be dearest to copy. Returns
   * false if it has left more, for want of room.
   */
  boolean run(long leftBytes) {
    record Candidate(HistoryFile file, int released) {}
    List<Candidate> cheapestFirst =
        files.ended().stream()
            .map(file -> new Candidate(file, file.releasedBytes()))
            .filter(it -> it.released > 0)
            .sorted(Comparator.comparingDouble(it -> it.file.size() / (double) it.released))
            .toList();
    long left = files.releasedBytes();
    for (Candidate next : cheapestFirst) {
      int kept = next.file.keptBytes();
      if (kept == 0 || (left > leftBytes && copyRoom.allows(kept, next.released))) {
        rewrite(List.of(next.file));
        left -= next.released;
      }
    }
    if (leftBytes == 0 && left <= 0) {
      joinSmallFiles();
    }
    if (failure != null) {
      throw failure;
    }
    return left <= leftBytes;
  }

  private void joinSmallFiles() {
    long most = Math.max(files.bytes() / JOINED_FILES_IN_ALL, MIN_JOINED_BYTES);
    most = Math.min(most, files.fileBytes.getAsInt());
    var groups = new ArrayList<List<HistoryFile>>();
    long room = -1;
    for (HistoryFile file : files.ended()) {
      if (file.size() > room) {
        groups.add(new ArrayList<>());
        room = most;
      }
      groups.getLast().add(file);
      room -= file.size();
    }
    groups.stream()
        .filter(group -> group.size() >= FILES_WORTH_JOINING && copyRoom.allows(keptIn(group), 0))
        .forEach(this::rewrite);
  }

  private static long keptIn(List<HistoryFile> some) {
    return some.stream().mapToLong(HistoryFile::keptBytes).sum();
  }

  /** One damaged file must not keep the others on the disk. */
  private void rewrite(List<HistoryFile> neighbours) {
    boolean erases = neighbours.stream().anyMatch(file -> file.releasedBytes() > 0);
    try {
      boolean done = false;
      while (!done && !givenUp.getAsBoolean()) {
        long kept = keptIn(neighbours);
        done = files.replace(neighbours, kept, kept == 0 ? List.of() : List.of(copy(neighbours)));
      }
      if (erases) {
        onErased.run();
      }
    } catch (FileFailedException e) {
      failure = e;
    } catch (IOException e) {
      failure = new FileFailedException(files.path(neighbours.getFirst()), e);
    }
  }

  private HistoryFile copy(List<HistoryFile> sources) throws IOException {
    long number = files.takeNumber();
    Path path = HistoryFile.in(files.directory, number);
    try (var out = new BufferedOutputStream(Files.newOutputStream(path), 256 << 10)) {
      var copy = new Copy(out);
      for (HistoryFile source : sources) {
        copy.addKept(source, files.path(source));
      }
      return new HistoryFile(
          number, copy.addresses.build().toArray(), copy.offsets.build().toArray(), copy.size);
    } catch (IOException | FileFailedException e) {
      Files.deleteIfExists(path);
      throw e;
    }
  }

  private static final class Copy {
    final LongStream.Builder addresses = LongStream.builder();
    final IntStream.Builder offsets = IntStream.builder();
    int size;
    private final OutputStream out;
    private long runEnd = -1;

    Copy(OutputStream out) {
      this.out = out;
    }

    void addKept(HistoryFile source, Path path) {
      try {
        if (Files.size(path) != source.size()) {
          throw new CorruptStoreException(path + " has the wrong size", null);
        }
        HistoryFile frozen = source.frozen();
        int before = size;
        RecordScan.ofSound(
            path,
            source::addressAt,
            (offset, record) -> {
              if (!frozen.isReleased(offset)) {
                add(source.addressAt(offset), record);
              }
            });
        if (size - before != frozen.keptBytes()) {
          throw new CorruptStoreException(path + " fails its checksums", null);
        }
      } catch (IOException e) {
        throw new FileFailedException(path, e);
      }
    }

    private void add(long address, ByteBuffer record) throws IOException {
      if (address != runEnd) {
        addresses.add(address);
        offsets.add(size);
      }
      out.write(record.array(), record.arrayOffset(), record.capacity());
      size += record.capacity();
      runEnd = address + record.capacity();
    }
  }
}
