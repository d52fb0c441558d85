package dev.forkline.replication.ratis;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.IOUtils;

/**
 * All that we do to the private parts of Ratis 3.3.0. Every replica's start or stop exercises it.
 */
final class Insides {
  private Insides() {}

  static void useTimeouts(RaftServer.Division division, DivisionProperties timeouts) {
    try {
      field(division, "divisionProperties").set(division, timeouts);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis has changed: find where it keeps its time-outs", e);
    }
  }

  /** Until its first election is over, Ratis uses other time-outs, which are fixed. */
  static void skipFirstTimeouts(RaftServer.Division division) {
    try {
      ((AtomicBoolean) field(division, "firstElectionSinceStartup").get(division)).set(false);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis has changed: see how it times a first election", e);
    }
  }

  /**
   * Ratis closes its log under the write lock, and there joins a thread that may be waiting for
   * that lock, as it is just after a new term. So that thread must be stopped first.
   */
  static void stopCacheEviction(RaftLog log) {
    try {
      ((AwaitToRun) field(log, "cacheEviction").get(log)).close();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis has changed: see whether its log still needs this", e);
    }
  }

  /** Tells the rest of Ratis that an entry is about to be cut from its log. */
  static void forget(RaftServer.Division division, LogEntryProto entry) throws IOException {
    call(division, "notifyTruncatedLogEntry", entry);
  }

  private static Object call(Object holder, String name, Object... arguments) throws IOException {
    try {
      for (Method method : holder.getClass().getDeclaredMethods()) {
        if (method.getName().equals(name) && method.getParameterCount() == arguments.length) {
          method.setAccessible(true);
          return method.invoke(holder, arguments);
        }
      }
      throw new NoSuchMethodException(name);
    } catch (InvocationTargetException e) {
      throw IOUtils.asIOException(e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis has changed: find what became of " + name, e);
    }
  }

  private static Field field(Object holder, String name) throws NoSuchFieldException {
    Field field = holder.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
