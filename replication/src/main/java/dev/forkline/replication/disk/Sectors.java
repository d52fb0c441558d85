package dev.forkline.replication.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads files, and tells a bad sector from a read that fails for a moment. An outage may strike
 * every replica at once, so bytes are given up only when the same read has failed for seconds, on a
 * disk that took writes all the while.
 */
public final class Sectors {
  private static final Logger LOG = LoggerFactory.getLogger(Sectors.class);
  private static final int TRIES = 12;
  private static final long PAUSE_MILLIS = 250;
  private static final int PIECE_BYTES = 64 << 10;

  /** Part of a file is lost for good. */
  static final class UnreadableException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableException(Path file, long offset, IOException cause) {
      super(file + " cannot be read from byte " + offset + ": " + cause.getMessage(), cause);
    }
  }

  private Sectors() {}

  /** A file's bytes up to its first bad sector. The caller's own checks must notice the lack. */
  public static byte[] readable(Path file) throws IOException {
    var bytes = new ByteArrayOutputStream((int) Files.size(file));
    var piece = ByteBuffer.allocate(PIECE_BYTES);
    try {
      while (read(file, bytes.size(), piece.clear()) > 0) {
        bytes.write(piece.array(), 0, piece.position());
      }
    } catch (UnreadableException lost) {
      LOG.warn("{}", lost.getMessage());
    }
    return bytes.toByteArray();
  }

  /** Reads as {@link FileChannel#read(ByteBuffer, long)} does. */
  static int read(Path file, long offset, ByteBuffer into) throws IOException {
    for (int tries = 1; ; tries++) {
      // A file that cannot even be opened says nothing about its bytes.
      try (var channel = FileChannel.open(file)) {
        try {
          return channel.read(into, offset);
        } catch (ClosedChannelException interrupted) {
          throw interrupted;
        } catch (IOException e) {
          checkTakesWrites(file, e);
          if (tries == TRIES) {
            throw new UnreadableException(file, offset, e);
          }
        }
      }
      pause();
    }
  }

  private static void checkTakesWrites(Path file, IOException unread) throws IOException {
    Path probe = file.resolveSibling(file.getFileName() + ".probe");
    try (var channel = FileChannel.open(probe, CREATE, WRITE, DELETE_ON_CLOSE)) {
      channel.write(ByteBuffer.allocate(1));
      channel.force(true);
    } catch (IOException unwritten) {
      var e = new IOException("cannot read " + file + ": " + unread.getMessage(), unread);
      e.addSuppressed(unwritten);
      throw e;
    }
  }

  private static void pause() throws InterruptedIOException {
    try {
      MILLISECONDS.sleep(PAUSE_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
