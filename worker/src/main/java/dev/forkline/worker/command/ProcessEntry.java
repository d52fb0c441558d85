package dev.forkline.worker.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What {@code /proc} says of a process that runs. */
record ProcessEntry(Identity id, int parent, int session, boolean stopped) {
  /** A number is used again, but not with the same time. */
  record Identity(int pid, long startedAt) implements Serializable {
    /** If that process has ended already, this names none. */
    static Identity of(Process process) {
      int pid = Math.toIntExact(process.pid());
      return read(pid).map(ProcessEntry::id).orElse(new Identity(pid, -1));
    }

    /** Known only while nobody has reaped it. */
    boolean showsAFailure() {
      String[] fields = fieldsOf(pid);
      return fields.length > 49
          && Long.parseLong(fields[19]) == startedAt
          && !fields[49].equals("0");
    }

    boolean runs() {
      return read(pid).filter(it -> it.id.equals(this)).isPresent();
    }
  }

  /** The time as {@link Identity#startedAt} counts it: hundredths of a second since the boot. */
  static long now() throws IOException {
    return Long.parseLong(
        Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0].replace(".", ""));
  }

  /** Also of one that has ended, until it is reaped. Then it is negative. */
  static int sessionOf(int pid) {
    String[] fields = fieldsOf(pid);
    return fields.length < 20 ? -1 : Integer.parseInt(fields[3]);
  }

  static List<ProcessEntry> allRunning() {
    return ProcessHandle.allProcesses()
        .flatMap(it -> read(Math.toIntExact(it.pid())).stream())
        .toList();
  }

  /** What it has open under this number, such as {@code pipe:[7]}; empty if that is not known. */
  String opened(int descriptor) {
    try {
      return Files.readSymbolicLink(Path.of("/proc/" + id.pid + "/fd/" + descriptor)).toString();
    } catch (IOException unknown) {
      return "";
    }
  }

  boolean readsAFile() {
    return Files.isRegularFile(Path.of("/proc/" + id.pid + "/fd/0"));
  }

  private static Optional<ProcessEntry> read(int pid) {
    String[] fields = fieldsOf(pid);
    // A process is shown as a zombie once its first thread ends, while others may still run.
    boolean ended =
        fields.length < 20 || ("ZX".contains(fields[0]) && Integer.parseInt(fields[17]) <= 1);
    return ended
        ? Optional.empty()
        : Optional.of(
            new ProcessEntry(
                new Identity(pid, Long.parseLong(fields[19])),
                Integer.parseInt(fields[1]),
                Integer.parseInt(fields[3]),
                fields[0].equalsIgnoreCase("T")));
  }

  private static String[] fieldsOf(int pid) {
    try {
      String line = Files.readString(Path.of("/proc/" + pid + "/stat"), ISO_8859_1);
      // The program's name comes before these, and may itself hold spaces and brackets.
      return line.substring(line.lastIndexOf(')') + 1).strip().split(" ", -1);
    } catch (IOException gone) {
      return new String[0];
    }
  }
}
