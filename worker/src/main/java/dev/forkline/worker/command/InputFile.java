package dev.forkline.worker.command;

import com.google.common.primitives.Bytes;
import dev.forkline.runbook.Json;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * A program's arguments. From a pipe, it would get too few of them, or none, if its worker died
 * just then. The file is in memory where Linux allows, since the program may be meant to free a
 * full disk.
 */
final class InputFile implements AutoCloseable {
  final File file;
  private final int descriptor = Linux.memoryFile();

  InputFile(Json args) throws IOException {
    try {
      file =
          descriptor < 0
              ? Files.createTempFile("forkline-args", ".json").toFile()
              : new File(Linux.pathOf(descriptor));
    } catch (IOException e) {
      throw new IOException("its worker cannot make a temporary file: " + e, e);
    }
    try {
      Files.setPosixFilePermissions(file.toPath(), PosixFilePermissions.fromString("rw-------"));
      Files.write(file.toPath(), Bytes.concat(args.bytes(), new byte[] {'\n'}));
    } catch (IOException e) {
      close();
      throw new IOException("its worker cannot write a temporary file: " + e, e);
    }
  }

  @Override
  public void close() {
    if (descriptor < 0) {
      file.delete();
    } else {
      Linux.close(descriptor);
    }
  }
}
