package dev.forkline.worker.command;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * As a container's first process, a worker inherits all that its commands leave. Java reaps only
 * what it has started, so those would use up the container's process ids.
 */
final class Orphans {
  private static final boolean ARE_INHERITED = ProcessHandle.current().pid() == 1;

  /** Java would take a program that another has reaped for a success. */
  private static final Set<Process> PROGRAMS = new HashSet<>();

  static {
    if (ARE_INHERITED) {
      reapLater();
    }
  }

  private Orphans() {}

  /** Starts a program whose exit code matters. */
  static Process startApart(ProcessBuilder builder) throws IOException {
    if (!ARE_INHERITED) {
      return builder.start();
    }
    synchronized (Orphans.class) {
      Process program = builder.start();
      PROGRAMS.add(program);
      return program;
    }
  }

  private static void reapLater() {
    CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS, ProcessSession.PIPES)
        .execute(Orphans::reap);
  }

  private static synchronized void reap() {
    reapLater();
    PROGRAMS.removeIf(program -> !program.isAlive());
    Set<Long> own = PROGRAMS.stream().map(Process::pid).collect(Collectors.toSet());
    ProcessHandle.current()
        .children()
        .filter(child -> !own.contains(child.pid()))
        .forEach(child -> Linux.reapIfEnded(Math.toIntExact(child.pid())));
  }
}
