package dev.forkline.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Names one life of a node as {@code place/pid/start/number}, so that any process in the same place
 * can tell for certain that it is over. A place is one boot of one host, one pid and one time
 * namespace, and one user: those who share it see the same processes in {@code /proc}.
 */
public final class Incarnations {
  private static final long PID = ProcessHandle.current().pid();
  private static final String PROCESS = describeProcess();
  private static final AtomicInteger NODES = new AtomicInteger();

  private Incarnations() {}

  /** A new name for a node in this process. */
  public static String current() {
    return PROCESS + "/" + NODES.getAndIncrement();
  }

  /** Whether a node of one incarnation can check on the other. */
  public static boolean samePlace(String one, String other) {
    return one.split("/", 2)[0].equals(other.split("/", 2)[0]);
  }

  /** True only if it is certain. A paused process, or one in another place, has not exited. */
  public static boolean hasExited(String incarnation) {
    String[] parts = incarnation.split("/");
    if (parts.length != 4 || !samePlace(incarnation, PROCESS) || !parts[1].matches("[0-9]+")) {
      return false;
    }
    Path process = Path.of("/proc", parts[1]);
    try {
      var stat = Stat.of(process);
      return !stat.start().equals(parts[2]) || stat.dead();
    } catch (IOException e) {
      return Files.notExists(process);
    }
  }

  private static String describeProcess() {
    Path self = Path.of("/proc/self");
    try {
      if (Files.readSymbolicLink(self).toString().equals(Long.toString(PID))) {
        String place =
            String.join(
                ".",
                Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip(),
                namespace(self, "pid"),
                namespace(self, "time"),
                Files.getAttribute(self, "unix:uid").toString());
        return place + "/" + PID + "/" + Stat.of(self).start();
      }
    } catch (IOException notLinux) {
      // Falls through to a place that no other process shares.
    }
    return UUID.randomUUID() + "/" + PID + "/0";
  }

  private static String namespace(Path self, String kind) throws IOException {
    Path link = self.resolve("ns").resolve(kind);
    return Files.isSymbolicLink(link)
        ? Files.readSymbolicLink(link).toString().replaceAll("[^0-9]", "")
        : "0";
  }

  /** The fields of {@code /proc/PID/stat} that say which process has the pid, and if it runs. */
  private record Stat(String start, boolean dead) {
    static Stat of(Path process) throws IOException {
      String line = Files.readString(process.resolve("stat"));
      // The command's name comes before these, and may itself hold spaces and brackets.
      String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ");
      // A process is shown as a zombie once its first thread ends, while others may still run.
      boolean dead = fields[0].equals("Z") && Integer.parseInt(fields[17]) <= 1;
      return new Stat(fields[19], dead);
    }
  }
}
