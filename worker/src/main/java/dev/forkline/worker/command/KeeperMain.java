package dev.forkline.worker.command;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The process that outlives a worker. It holds the pipes of the worker's programs, and hears each
 * one's {@link Will}. When its input ends it carries those out, and exits.
 */
final class KeeperMain {
  /** Its answer to each message. */
  static final int HEARD = 6;

  private KeeperMain() {}

  public static void main(String[] args) throws ClassNotFoundException {
    // A signal to all of a service's processes only begins the worker's drain.
    Thread main = Thread.currentThread();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> Uninterruptibles.joinUninterruptibly(main)));
    // This opens every jar, which an upgrade may remove before they are needed.
    var _ = ClassLoader.getSystemResource("in none of them");

    var wards = new HashMap<PipeEnd.Address, Ward>();
    try (var worker = new ObjectInputStream(System.in)) {
      Linux.load();
      while (true) {
        if (worker.readObject() instanceof Will will && !heed(will, wards)) {
          System.out.close(); // A worker that lives then replaces this process.
        }
        System.out.write(HEARD);
        System.out.flush();
      }
    } catch (IOException workerHasGone) {
      List<Thread> threads =
          wards.values().stream().map(ward -> Thread.ofPlatform().start(ward::seeOut)).toList();
      threads.forEach(Uninterruptibles::joinUninterruptibly);
    }
  }

  private static boolean heed(Will will, Map<PipeEnd.Address, Ward> wards) {
    Ward ward = wards.get(will.output());
    if (will.wish() instanceof Will.Forget) {
      if (ward != null) {
        wards.remove(will.output());
        ward.close();
      }
    } else if (ward != null) {
      ward.amend(will);
    } else {
      try {
        wards.put(will.output(), new Ward(will));
      } catch (IOException e) {
        System.err.println("The keeper cannot hold a command's pipes: " + e.getMessage());
        return false;
      }
    }
    return true;
  }
}
