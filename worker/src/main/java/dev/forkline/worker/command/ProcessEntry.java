package dev.forkline.worker.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What {@code /proc} says of a process that runs. */
record ProcessEntry(ProcessHandle handle, long parent, long session) {
  static List<ProcessEntry> allRunning() {
    return ProcessHandle.allProcesses().flatMap(ProcessEntry::read).toList();
  }

  private static Stream<ProcessEntry> read(ProcessHandle handle) {
    try {
      String line = Files.readString(Path.of("/proc/" + handle.pid() + "/stat"), ISO_8859_1);
      // The program's name comes before these, and may itself hold spaces and brackets.
      String[] fields = line.substring(line.lastIndexOf(')') + 1).strip().split(" ", -1);
      // A process is shown as a zombie once its first thread ends, while others may still run.
      boolean ended =
          fields.length < 18 || (fields[0].matches("[ZX]") && Integer.parseInt(fields[17]) <= 1);
      return ended
          ? Stream.empty()
          : Stream.of(
              new ProcessEntry(handle, Long.parseLong(fields[1]), Long.parseLong(fields[3])));
    } catch (IOException gone) {
      return Stream.empty();
    }
  }
}
