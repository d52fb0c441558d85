package dev.forkline.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Names one life of a node as {@code place/pid/start/number}, so that any process in the same place
 * can tell for certain that it is over. A place is one boot of one host, one pid and one time
 * namespace, and one user: those who share it see the same processes in {@code /proc}. Processes
 * that {@link #meetAt} a directory have that as their place instead, on one boot of one host.
 */
public final class Incarnations {
  private static final long PID = ProcessHandle.current().pid();
  private static final Path BOOT = Path.of("/proc/sys/kernel/random/boot_id");
  private static final AtomicInteger NODES = new AtomicInteger();

  private static volatile String process = describeProcess();
  private static volatile @Nullable LifeLocks locks;

  private Incarnations() {}

  /** Called at most once, before this process starts a node. It needs Linux. */
  public static void meetAt(Path directory) throws IOException {
    var mine = new LifeLocks(directory);
    // With the boot in it, no other host is believed: a network's locks can lapse in a partition.
    String place =
        String.join(
            ".",
            Files.readString(BOOT).strip(),
            Files.getAttribute(directory, "unix:dev").toString(),
            Files.getAttribute(directory, "unix:ino").toString());
    locks = mine;
    process = place + "/" + mine.own() + "/0";
  }

  /** A new name for a node in this process. */
  public static String current() {
    return process + "/" + NODES.getAndIncrement();
  }

  /** Whether a node of one incarnation can check on the other. */
  public static boolean samePlace(String one, String other) {
    return one.split("/", 2)[0].equals(other.split("/", 2)[0]);
  }

  /** Whether both are known to run on one boot of one host, in whatever places. */
  public static boolean sameHost(String one, String other) {
    return one.split("[./]", 2)[0].equals(other.split("[./]", 2)[0]);
  }

  /** True only if it is certain. A paused process, or one in another place, has not exited. */
  public static boolean hasExited(String incarnation) {
    String[] parts = incarnation.split("/");
    if (parts.length != 4 || !samePlace(incarnation, process)) {
      return false;
    }
    LifeLocks shared = locks;
    return shared != null
        ? shared.hasExited(parts[1])
        : parts[1].matches("[0-9]+") && hasExited(Path.of("/proc", parts[1]), parts[2]);
  }

  private static boolean hasExited(Path process, String start) {
    try {
      var stat = Stat.of(process);
      return !stat.start().equals(start) || stat.dead();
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
                Files.readString(BOOT).strip(),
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
