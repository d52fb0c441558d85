package dev.forkline.faults.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Network and mount namespaces of a run's own, so that no packet rule or mount reaches others. */
public final class Confinement {
  private Confinement() {}

  /** Runs a command in new namespaces, which end with it, and returns its exit code. */
  public static int run(List<String> command) throws IOException {
    var confined =
        new ArrayList<>(
            List.of(
                "unshare",
                "--net",
                "--mount",
                "sh",
                "-c",
                "ip link set lo up && exec \"$@\"",
                "sh"));
    confined.addAll(command);
    Process run = new ProcessBuilder(confined).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(run::destroy));
    return run.onExit().join().exitValue();
  }

  /** Whether this process has a network and mounts that its parent has not. */
  public static boolean holds() throws IOException {
    return hasOwn("net") && hasOwn("mnt");
  }

  private static boolean hasOwn(String namespace) throws IOException {
    long parent = ProcessHandle.current().parent().orElseThrow().pid();
    return !Files.readSymbolicLink(Path.of("/proc/self/ns/" + namespace))
        .equals(Files.readSymbolicLink(Path.of("/proc/" + parent + "/ns/" + namespace)));
  }
}
