package dev.forkline.transport.stall;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What this process's platform threads are doing. Once made, it loads no class from a jar. */
final class JvmThreads {
  private static final Pattern CARRIER = Pattern.compile("ForkJoinPool-\\d+-worker-\\d+");

  /** Not the wait for a file's lock, which is by design. */
  private static final Pattern FILE_CALL =
      Pattern.compile(
          "java\\.io\\.(RandomAccessFile|FileOutputStream|FileDescriptor|UnixFileSystem)\\..*"
              + "|sun\\.nio\\.(ch\\.\\w*File|fs\\.\\w*Native)Dispatcher\\w*\\.(?!lock).*"
              + "|org\\.rocksdb\\..*");

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

  /**
   * Any thread counts, since a beat may wait for it through locks and futures. A virtual thread's
   * frames are hidden, but it keeps its carrier in the system only for a file or a name's look-up.
   */
  boolean someWaitForADisk() {
    return all(1)
        .filter(ThreadInfo::isInNative)
        .anyMatch(thread -> isCarrier(thread) || (isInFileCall(thread) && !awaitsAPipe(thread)));
  }

  long carriersCpuNanos() {
    return all(0)
        .filter(JvmThreads::isCarrier)
        .mapToLong(carrier -> threads.getThreadCpuTime(carrier.getThreadId()))
        .sum();
  }

  /** {@link ThreadInfo#toString} would stop after eight frames. */
  String dump() {
    var text = new StringBuilder();
    for (ThreadInfo thread : threads.dumpAllThreads(true, false)) {
      text.append('\n').append(thread.toString().lines().findFirst().orElseThrow()).append('\n');
      for (StackTraceElement frame : thread.getStackTrace()) {
        text.append("\tat ").append(frame).append('\n');
      }
      for (var monitor : thread.getLockedMonitors()) {
        text.append("\tholds ").append(monitor).append('\n');
      }
    }
    return text.toString();
  }

  private Stream<ThreadInfo> all(int frames) {
    return Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds(), frames))
        .filter(Objects::nonNull);
  }

  private static boolean isCarrier(ThreadInfo thread) {
    return CARRIER.matcher(thread.getThreadName()).matches();
  }

  /** It may do so for as long as a program runs. Classes and logs go through other calls. */
  private static boolean awaitsAPipe(ThreadInfo thread) {
    return thread.getThreadName().startsWith(StallWatchdog.PIPE_THREADS)
        && thread.getStackTrace()[0].getClassName().startsWith("sun.nio.ch.");
  }

  private static boolean isInFileCall(ThreadInfo thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(
            top -> FILE_CALL.matcher(top.getClassName() + "." + top.getMethodName()).matches());
  }
}
