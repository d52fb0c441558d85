package dev.forkline.worker.http;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ports from which this machine dials. Linux tries every other one first, so once half of them
 * lead to one address, each further connection costs a walk through all of those. Use it on the
 * loop.
 */
public final class LocalPorts {
  /** Java has no name for the option that ends that walk, so it is set on the socket's file. */
  public static final String JVM_FLAG = "--add-exports=java.base/sun.nio.ch=ALL-UNNAMED";

  private static final Logger LOG = LoggerFactory.getLogger(LocalPorts.class);
  private static final long FRESH_MILLIS = 1_000;

  private final Path proc;
  private final LongSupplier clock;
  private long lookAt = Long.MIN_VALUE;
  private boolean scarce;
  private boolean refused;

  /** {@code proc} is where Linux shows its state. */
  LocalPorts(Path proc, LongSupplier clock) {
    this.proc = proc;
    this.clock = clock;
  }

  /** Whether the machine's sockets, of all processes, are over a quarter as many as its ports. */
  boolean areScarce() {
    long now = clock.getAsLong();
    if (now >= lookAt) {
      lookAt = now + FRESH_MILLIS;
      try {
        List<String> range = words("sys/net/ipv4/ip_local_port_range");
        int ports = Integer.parseInt(range.getLast()) - Integer.parseInt(range.getFirst());
        // The first of each is TCP's. "alloc" leaves out those that wait out their close.
        List<String> counts = words("net/sockstat");
        scarce = 4 * (count(counts, "alloc") + count(counts, "tw")) > ports;
      } catch (IOException | NumberFormatException e) {
        LOG.debug("Cannot count sockets. This is not Linux, or the process is out of files", e);
      }
    }
    return scarce;
  }

  /** If ports are scarce, a socket that has yet to connect takes any. That needs Linux 6.8. */
  void prepare(Channel unconnected) {
    if (!refused && unconnected instanceof AbstractNioChannel socket && areScarce()) {
      try {
        WholeRange.allow(socket.unsafe().ch());
      } catch (Throwable e) {
        refused = true;
        LOG.info("Ports are running short, and half of them will be slow to dial from", e);
      }
    }
  }

  private List<String> words(String file) throws IOException {
    // The kernel gives a setting only to the first read, which readString makes for one byte.
    return List.of(String.join(" ", Files.readAllLines(proc.resolve(file))).strip().split("\\s+"));
  }

  private static long count(List<String> words, String name) {
    return Long.parseLong(words.get(words.indexOf(name) + 1));
  }

  /** Apart, since linking takes time and memory that a quiet worker can do without. */
  private static final class WholeRange {
    private static final int IPPROTO_IP = 0;
    private static final int IP_LOCAL_PORT_RANGE = 51;

    /** From 1 to 65535. The kernel narrows that to the machine's range. */
    private static final MemorySegment ANY = Arena.global().allocateFrom(JAVA_INT, 0xffff_0001);

    private static final MethodHandle SET_OPTION =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("setsockopt"),
                FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));

    private static final Method FILE_OF = fileOf();

    static void allow(Object socket) throws Throwable {
      int file = (Integer) FILE_OF.invoke(socket);
      SET_OPTION.invokeExact(file, IPPROTO_IP, IP_LOCAL_PORT_RANGE, ANY, Integer.BYTES);
    }

    private static Method fileOf() {
      try {
        return Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal");
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("this JDK does not tell a socket's file", e);
      }
    }
  }
}
