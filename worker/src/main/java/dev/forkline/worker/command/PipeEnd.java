package dev.forkline.worker.command;

import static java.lang.ProcessBuilder.Redirect.DISCARD;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * One end of a pipe. Java's own pipes cannot be shared before their program starts, and are closed
 * when it exits, while a child such as tee may have more to say.
 */
final class PipeEnd implements AutoCloseable {
  record Pipe(PipeEnd reading, PipeEnd writing) {}

  /** Where another process finds an end, and which pipe it should find there. */
  record Address(String path, String pipe, boolean toWrite) implements Serializable {
    PipeEnd open() throws IOException {
      var end = new PipeEnd(Linux.open(Path.of(path), toWrite), toWrite);
      if (!end.address().pipe.equals(pipe)) {
        end.close();
        throw new IOException(path + " has been closed");
      }
      return end;
    }
  }

  private final int descriptor;
  private final boolean toWrite;
  private boolean closed;

  private PipeEnd(int descriptor, boolean toWrite) {
    this.descriptor = descriptor;
    this.toWrite = toWrite;
  }

  static Pipe newPipe() throws IOException {
    int[] ends = Linux.pipe();
    return new Pipe(new PipeEnd(ends[0], false), new PipeEnd(ends[1], true));
  }

  File file() {
    return new File("/proc/" + ProcessHandle.current().pid() + "/fd/" + descriptor);
  }

  Address address() throws IOException {
    return new Address(
        file().getPath(), Files.readSymbolicLink(file().toPath()).toString(), toWrite);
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

  /** Leaves the pipe to a reader that lasts for as long as any process can write to it. */
  void discardTheRest() throws IOException {
    new ProcessBuilder("setsid", "cat")
        .directory(new File("/"))
        .redirectInput(file())
        .redirectOutput(DISCARD)
        .redirectError(DISCARD)
        .start();
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      Linux.close(descriptor);
    }
  }
}
