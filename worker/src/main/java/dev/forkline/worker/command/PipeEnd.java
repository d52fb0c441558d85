package dev.forkline.worker.command;

import static java.lang.ProcessBuilder.Redirect.DISCARD;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;

/**
 * One end of a pipe. Java's own pipes cannot be shared before their program starts, and are closed
 * when it exits, while a child such as tee may have more to say.
 */
final class PipeEnd implements AutoCloseable {
  record Pipe(PipeEnd reading, PipeEnd writing) {}

  private final int descriptor;

  private boolean closed;

  PipeEnd(int descriptor) {
    this.descriptor = descriptor;
  }

  static Pipe newPipe() throws IOException {
    int[] ends = Linux.pipe();
    return new Pipe(new PipeEnd(ends[0]), new PipeEnd(ends[1]));
  }

  File file() {
    return new File(Linux.pathOf(descriptor));
  }

  /** Such as {@code pipe:[7]}. */
  String name() throws IOException {
    return Files.readSymbolicLink(file().toPath()).toString();
  }

  /** It is closed by itself, which wakes a thread that waits in it. */
  InputStream reader() throws IOException {
    return Channels.newInputStream(FileChannel.open(file().toPath()));
  }

  OutputStream writer() throws IOException {
    return Channels.newOutputStream(FileChannel.open(file().toPath(), WRITE));
  }

  boolean isHungUp() {
    return Linux.isHungUp(descriptor);
  }

  boolean isIdle() {
    return Linux.isIdle(descriptor);
  }

  /** Leaves the pipe to a reader that lasts for as long as any process can write to it. */
  void discardTheRest() throws IOException {
    OrphanReaper.start(
        new ProcessBuilder("setsid", "cat")
            .directory(new File("/"))
            .redirectInput(file())
            .redirectOutput(DISCARD)
            .redirectError(DISCARD));
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      Linux.close(descriptor);
    }
  }
}
