package dev.forkline.coordinator.health;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.regex.Pattern;

/**
 * How much of the cores that this process may run on lay idle. The JVM's own figure takes in the
 * cores that it is kept off, and counts what the host has stolen as idle. One thread looks.
 */
final class IdleCores {
  private static final Pattern RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");

  private long idleTicks;
  private long allTicks;

  /** Since the last look. Only Linux says, and elsewhere it is 1. */
  double share() {
    try {
      return share(
          Files.readString(Path.of("/proc/self/status")), Files.readString(Path.of("/proc/stat")));
    } catch (IOException notLinux) {
      return 1;
    }
  }

  double share(String status, String stat) {
    BitSet allowed = allowedIn(status);
    long idleBefore = idleTicks;
    long allBefore = allTicks;
    idleTicks = 0;
    allTicks = 0;
    for (String line : stat.lines().skip(1).takeWhile(it -> it.startsWith("cpu")).toList()) {
      // The core, user, nice, system, idle, iowait, irq, softirq and steal.
      String[] fields = line.substring("cpu".length()).split(" ", -1);
      if (allowed.get(Integer.parseInt(fields[0]))) {
        idleTicks += Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
        for (int i = 1; i <= 8; i++) {
          allTicks += Long.parseLong(fields[i]);
        }
      }
    }
    return allTicks <= allBefore
        ? 1
        : Math.clamp((double) (idleTicks - idleBefore) / (allTicks - allBefore), 0, 1);
  }

  private static BitSet allowedIn(String status) {
    var cores = new BitSet();
    status
        .lines()
        .filter(line -> line.startsWith("Cpus_allowed_list:"))
        .flatMap(line -> RANGE.matcher(line).results())
        .forEach(
            range ->
                cores.set(
                    Integer.parseInt(range.group(1)),
                    Integer.parseInt(range.group(range.group(2) == null ? 1 : 2)) + 1));
    return cores;
  }
}
