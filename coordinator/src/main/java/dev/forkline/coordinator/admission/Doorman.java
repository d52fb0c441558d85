package dev.forkline.coordinator.admission;

import dev.forkline.core.port.Admission;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Restore;
import dev.forkline.runbook.Tool;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Turns the node's load into refusals, so that one namespace's storm falls on that namespace. */
public final class Doorman implements Admission {
  /** A namespace with fewer workflows than this in a shard is no storm. */
  private static final int FEW_WORKFLOWS = 8;

  private static final long ACTIVE_MILLIS = 10_000;
  private static final long STRAIN_MILLIS = 100;
  private static final long OVERLOAD_MILLIS = 200;

  private final LongSupplier clock;
  private final Map<String, Long> lastSubmissions = new ConcurrentHashMap<>();
  private final Delays delays = new Delays();
  private final Throttle throttle;
  private volatile @Nullable String unsafe;
  private volatile Load load = Load.NONE;
  private volatile boolean strained;

  public Doorman(LongSupplier clock) {
    this.clock = clock;
    throttle = new Throttle(clock.getAsLong());
  }

  /** Takes the next reading. One thread calls it. */
  public void update(Load next) {
    long now = clock.getAsLong();
    load = next;
    delays.add(next.delayMillis());
    // Each second of waiting to be sure lets in seconds' worth of a surge.
    boolean surge = delays.median() > STRAIN_MILLIS && throttle.isSurging();
    boolean overloaded = !next.isLight() && (surge || delays.least() > OVERLOAD_MILLIS);
    throttle.read(overloaded || next.lacksRoomForTheBiggest(), delays.median(), now);
    strained = throttle.isHolding() || next.lacksRoomToGuess() || delays.least() > STRAIN_MILLIS;
    lastSubmissions.values().removeIf(at -> at < now - ACTIVE_MILLIS);
  }

  /** Refuses all workflows and pauses all writes for this reason, until it is given null. */
  public void closeFor(@Nullable String reason) {
    unsafe = reason;
  }

  public @Nullable String closedFor() {
    return unsafe;
  }

  @Override
  public @Nullable String refusal(String namespace, int liveInNamespace, int live) {
    String closed = unsafe;
    if (closed != null) {
      return closed;
    }
    long now = clock.getAsLong();
    lastSubmissions.put(namespace, now);
    Load last = load;
    // Namespaces that have stopped submitting do not shield one that goes on.
    boolean big =
        liveInNamespace >= FEW_WORKFLOWS
            && (long) liveInNamespace * (lastSubmissions.size() + 1) > live;
    boolean noRoom = big ? last.lacksRoomForTheBiggest() : last.lacksRoomForAny();
    return noRoom || !throttle.admits(namespace, !last.isLight(), now) ? last.cause() : null;
  }

  /** Whether the node is short of something, and so does nothing that it can do without. */
  public boolean isStrained() {
    return strained;
  }

  /** Why some new workflows are refused now, or null. */
  public @Nullable String refusing() {
    return throttle.isHolding() ? load.cause() : null;
  }

  /**
   * The same catalog, except that guessing is off while the node is under strain, and that writes
   * pause while the door is closed or the catalog is not {@code current}.
   */
  public Catalog guarding(Catalog catalog, BooleanSupplier current) {
    return new Catalog() {
      @Override
      public @Nullable Program program(String namespace, String runbook) {
        return catalog.program(namespace, runbook);
      }

      @Override
      public @Nullable Tool tool(String namespace, String name) {
        return catalog.tool(namespace, name);
      }

      @Override
      public Map<String, Integer> serverLimits() {
        return catalog.serverLimits();
      }

      @Override
      public boolean holds(String namespace, String runbook, String tool) {
        return catalog.holds(namespace, runbook, tool);
      }

      @Override
      public int format() {
        return catalog.format();
      }

      @Override
      public @Nullable Restore restore() {
        return catalog.restore();
      }

      @Override
      public boolean pausesWrites() {
        return unsafe != null || !current.getAsBoolean();
      }

      @Override
      public Guessing guessing(String namespace, String runbook, String tool) {
        Guessing set = catalog.guessing(namespace, runbook, tool);
        return strained ? new Guessing(false, set.budget(), set.unlimited()) : set;
      }
    };
  }
}
