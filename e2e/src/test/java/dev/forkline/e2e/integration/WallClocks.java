package dev.forkline.e2e.integration;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The time of day of all that a machine starts from now on. Monotonic clocks stay true. */
final class WallClocks {
  private static final Path SOURCE = Machine.ROOT.resolve("e2e/src/test/resources/wall-clock.c");

  private final ByteBuffer seconds;

  WallClocks(Machine machine) throws IOException, InterruptedException {
    Path library = machine.directory.resolve("wall-clock.so");
    machine.run(machine.command("gcc", "-O2", "-shared", "-fPIC", "-o", library, SOURCE)).exits(0);
    Path file = Files.write(machine.directory.resolve("clock"), new byte[Long.BYTES]);
    try (var channel = FileChannel.open(file, READ, WRITE)) {
      seconds =
          channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES).order(ByteOrder.nativeOrder());
    }
    machine.variables.put("LD_PRELOAD", library.toString());
    machine.variables.put("WALL_CLOCK_ERROR", file.toString());
  }

  void setOffBy(Duration error) {
    seconds.putLong(0, error.toSeconds());
  }
}
