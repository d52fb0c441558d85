package dev.forkline.coordinator.backup;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** A stream that runs a reminder for each mebibyte that its reader takes. */
final class ProgressStream extends FilterOutputStream {
  private static final int EVERY_BYTES = 1 << 20;

  private final Runnable reminder;
  private long unreported;

  ProgressStream(OutputStream out, Runnable reminder) {
    super(out);
    this.reminder = reminder;
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    out.write(bytes, from, length);
    unreported += length;
    if (unreported >= EVERY_BYTES) {
      unreported = 0;
      reminder.run();
    }
  }
}
