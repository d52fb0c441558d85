package dev.forkline.worker.command;

import java.io.Closeable;
import org.jspecify.annotations.Nullable;

/**
 * A descriptor of a process. From Linux 6.15, it tells the exit code also to one who is no parent.
 */
record ProcessFile(int descriptor) implements Closeable {
  /** Null if it has ended already, or Linux is too old. */
  static @Nullable ProcessFile of(ProcessEntry.Identity process) {
    int descriptor = Linux.openProcess(process.pid());
    return descriptor < 0 ? null : new ProcessFile(descriptor);
  }

  String path() {
    return Linux.pathOf(descriptor);
  }

  /** False until the process has been reaped. */
  boolean showsAFailure() {
    return Linux.exitStatus(descriptor) != 0;
  }

  @Override
  public void close() {
    Linux.close(descriptor);
  }
}
