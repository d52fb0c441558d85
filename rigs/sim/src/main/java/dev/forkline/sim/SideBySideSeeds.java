package dev.forkline.sim;

import dev.forkline.core.shard.writes.SideBySide;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Runs seeds FROM to TO on so many THREADS, and names each that fails or on which machines differ.
 */
public final class SideBySideSeeds {
  private SideBySideSeeds() {}

  public static void main(String[] args) {
    var next = new AtomicLong(Long.parseLong(args[0]));
    long to = Long.parseLong(args[1]);
    var done = new AtomicLong();
    Runnable work =
        () -> {
          for (long from; (from = next.getAndAdd(40)) < to; ) {
            for (long seed = from; seed < from + 40; seed++) {
              try {
                RuntimeException failure = Simulation.run(seed, null).failure();
                if (failure != null) {
                  System.out.println("FAILED seed " + seed + ": " + failure);
                }
              } catch (AssertionError e) {
                System.out.println("DIFFERS seed " + seed + ": " + e.getMessage());
              }
              long count = done.incrementAndGet();
              if (count % 2000 == 0) {
                System.out.println(count + " seeds, " + SideBySide.MOVES + " moves");
              }
            }
          }
        };
    IntStream.range(0, Integer.parseInt(args[2])).forEach(_ -> new Thread(work).start());
  }
}
