package dev.forkline.store.history;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * The history file that is being appended to. It is written in whole, aligned blocks, which cost
 * the kernel far less than a write for each batch. Thread-safe.
 */
public final class GrowingFile {
  public static final int BLOCK_BYTES = 128 << 10;

  final HistoryFile file;
  final int fullBytes;
  private final FileOutputStream out;
  private ByteBuffer tail = ByteBuffer.allocate(0);
  private volatile int written;

  GrowingFile(HistoryFile file, Path path, int fullBytes) throws IOException {
    this.file = file;
    this.fullBytes = fullBytes;
    out = new FileOutputStream(path.toFile());
  }

  /** After a failure, only {@link #takeUnwritten} and {@link #abandon} may follow. */
  synchronized void append(byte[] bytes, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int next = Math.min(length - done, BLOCK_BYTES - tail.position());
      if (next > tail.remaining()) {
        int room = Math.min(BLOCK_BYTES, 4 * (tail.position() + next));
        tail = ByteBuffer.allocate(room).put(tail.flip());
      }
      tail.put(bytes, done, next);
      done += next;
      if (tail.position() == BLOCK_BYTES) {
        writeTail();
      }
    }
    file.grow(length);
  }

  /** Fills in the end of a record, as far as the disk lacks it. Returns how many bytes it has. */
  int takeUnwritten(int offset, int length, byte[] into) {
    if (offset + length <= written) {
      return length;
    }
    synchronized (this) {
      int onDisk = Math.clamp(written - offset, 0, length);
      if (onDisk < length) {
        tail.get(offset + onDisk - written, into, onDisk, length - onDisk);
      }
      return onDisk;
    }
  }

  synchronized void finish() throws IOException {
    writeTail();
    out.close();
  }

  void abandon() throws IOException {
    out.close();
  }

  private void writeTail() throws IOException {
    out.write(tail.array(), 0, tail.position());
    int all = written + tail.position();
    written = all;
    tail.clear();
  }
}
