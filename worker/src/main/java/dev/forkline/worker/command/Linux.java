package dev.forkline.worker.command;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The system calls that Java has no method for. */
final class Linux {
  static final int SIGKILL = 9;
  static final int SIGSTOP = 19;

  private static final int O_CLOEXEC = 0x80000;
  private static final int MFD_CLOEXEC = 1;
  private static final int WNOHANG = 1;
  private static final int WEXITED = 4;
  private static final int WNOWAIT = 0x1000000;
  private static final int P_ALL = 0;
  private static final int PR_SET_CHILD_SUBREAPER = 36;
  private static final long PIDFD_OPEN = 434;
  private static final long PIDFD_GET_INFO = 0xC040FF0BL;
  private static final long PIDFD_INFO_EXIT = 8;

  private static final short POLLIN = 1;

  private static final MethodHandle KILL = function("kill", List.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle PIPE = function("pipe2", List.of(ADDRESS, JAVA_INT));
  private static final MethodHandle POLL = function("poll", List.of(ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE = function("close", List.of(JAVA_INT));

  private static final MethodHandle SYSCALL =
      function(
          "syscall", List.of(JAVA_LONG, JAVA_LONG, JAVA_LONG), Linker.Option.firstVariadicArg(1));
  private static final MethodHandle IOCTL =
      function("ioctl", List.of(JAVA_INT, JAVA_LONG, ADDRESS), Linker.Option.firstVariadicArg(2));

  private static final @Nullable MethodHandle MEMFD =
      Linker.nativeLinker().defaultLookup().find("memfd_create").isEmpty()
          ? null
          : function("memfd_create", List.of(ADDRESS, JAVA_INT));

  private static final MethodHandle WAIT =
      function("waitpid", List.of(JAVA_INT, ADDRESS, JAVA_INT));

  private static final MethodHandle WAIT_ID =
      function("waitid", List.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle PRCTL =
      function("prctl", List.of(JAVA_INT, JAVA_LONG), Linker.Option.firstVariadicArg(1));

  private Linux() {}

  /** Links the functions now, which is slow. */
  static void load() {}

  /** Where any process finds what this one has open under that number. */
  static String pathOf(int descriptor) {
    return "/proc/" + ProcessHandle.current().pid() + "/fd/" + descriptor;
  }

  /** A file that is on no disk, or a negative number. */
  static int memoryFile() {
    try (Arena arena = Arena.ofConfined()) {
      return MEMFD == null ? -1 : call(MEMFD, arena.allocateFrom("arguments"), MFD_CLOEXEC);
    }
  }

  /** A pidfd, or a negative number. */
  static int openProcess(int pid) {
    return call(SYSCALL, PIDFD_OPEN, (long) pid, 0L);
  }

  /** That of a pidfd's process, or 0 if Linux does not tell. */
  static int exitStatus(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      // The first field of pidfd_info says what is wanted, and the last is the status.
      MemorySegment info = arena.allocate(JAVA_LONG, 8);
      info.set(JAVA_LONG, 0, PIDFD_INFO_EXIT);
      return call(IOCTL, descriptor, PIDFD_GET_INFO, info) == 0 ? info.getAtIndex(JAVA_INT, 15) : 0;
    }
  }

  /** Returns false if the process has gone, or is another user's. */
  static boolean signal(int pid, int signal) {
    return call(KILL, pid, signal) == 0;
  }

  /** From now on, a descendant that loses its parent becomes this process's child. */
  static void adoptOrphans() {
    if (call(PRCTL, PR_SET_CHILD_SUBREAPER, 1L) != 0) {
      throw new IllegalStateException("Linux does not let this worker be a subreaper");
    }
  }

  /** One that is still to be reaped, or else 0. */
  static int endedChild() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(JAVA_LONG, 16);
      call(WAIT_ID, P_ALL, 0, info, WEXITED | WNOHANG | WNOWAIT);
      return info.getAtIndex(JAVA_INT, 4); // The si_pid of a siginfo_t.
    }
  }

  static void reapIfEnded(int child) {
    call(WAIT, child, MemorySegment.NULL, WNOHANG);
  }

  /** The descriptors to read from and to write to. */
  static int[] pipe() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment ends = arena.allocate(JAVA_INT, 2);
      if (call(PIPE, ends, O_CLOEXEC) != 0) {
        throw new IOException("too many files are open for another pipe");
      }
      return ends.toArray(JAVA_INT);
    }
  }

  /** Whether no process has the other end of this pipe. */
  static boolean isHungUp(int descriptor) {
    return poll(descriptor, (short) 0) > 0; // One that asks for no event still hears of this.
  }

  /** Whether this pipe is empty, and not hung up. */
  static boolean isIdle(int descriptor) {
    return poll(descriptor, POLLIN) == 0;
  }

  private static int poll(int descriptor, short events) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment asked = arena.allocateFrom(JAVA_INT, descriptor, 0);
      asked.set(JAVA_SHORT, Integer.BYTES, events);
      return call(POLL, asked, 1L, 0);
    }
  }

  static void close(int descriptor) {
    call(CLOSE, descriptor);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(
      String name, List<MemoryLayout> arguments, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, arguments.toArray(MemoryLayout[]::new)),
        options);
  }

  private static int call(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      Throwables.throwIfUnchecked(e);
      throw new IllegalStateException(e);
    }
  }
}
