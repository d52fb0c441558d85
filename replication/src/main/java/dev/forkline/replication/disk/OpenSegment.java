package dev.forkline.replication.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * The segment of the log whose name was last synced. After a truncation, a new segment may take
 * both the name and the inode of a deleted one. So the file is held open, which reserves its inode.
 */
record OpenSegment(Path path, FileChannel held, Object inode) implements Closeable {
  static OpenSegment hold(Path path) throws IOException {
    return new OpenSegment(path, FileChannel.open(path), inodeOf(path));
  }

  boolean isInPlace() throws IOException {
    try {
      return inode.equals(inodeOf(path));
    } catch (NoSuchFileException rolledOrDeleted) {
      return false;
    }
  }

  private static Object inodeOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  @Override
  public void close() throws IOException {
    held.close();
  }
}
