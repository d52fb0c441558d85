package dev.forkline.sim.world;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** True time, in milliseconds, and all that is to happen in it. */
public final class World {
  public static final long START = Agenda.START;

  /** The most by which two coordinators' clocks differ. */
  private static final int MAX_SKEW_MILLIS = 1000;

  private final Agenda agenda = new Agenda();
  private final Set<Race> reached = EnumSet.noneOf(Race.class);
  private final Dice dice;
  private final Mix mix;
  private final long calmAt;
  private final @Nullable Consumer<String> trace;

  public World(long seed, @Nullable Consumer<String> trace) {
    this.trace = trace;
    dice = new Dice(seed);
    mix = new Mix(dice);
    calmAt = START + dice.millis(4_000, 40_000);
  }

  public long now() {
    return agenda.now();
  }

  public Dice dice() {
    return dice;
  }

  public Mix mix() {
    return mix;
  }

  /** From then on no new fault strikes. */
  public long calmAt() {
    return calmAt;
  }

  public boolean isCalm() {
    return now() >= calmAt;
  }

  public boolean strikes(Fault fault) {
    return !isCalm() && dice.chance(mix.rate(fault));
  }

  public int maxSkewMillis() {
    return mix.has(Fault.CLOCK_SKEW) ? MAX_SKEW_MILLIS : 0;
  }

  /** Tasks that are due together run in the order in which they were added. */
  public void after(long millis, Runnable action) {
    agenda.after(millis, action);
  }

  /** Runs the next task; false if there is none. */
  public boolean step() {
    return agenda.step();
  }

  public long events() {
    return agenda.steps();
  }

  public void reachedIf(boolean happened, Race race) {
    if (happened && reached.add(race)) {
      tell("race", () -> race.story());
    }
  }

  public Set<Race> reached() {
    return reached;
  }

  /** Adds a line to the trace. {@code what} must change nothing, since most runs never call it. */
  public void tell(Object who, Supplier<String> what) {
    if (trace != null) {
      trace.accept(
          String.format(Locale.ROOT, "%8.3f %-9s %s", (now() - START) / 1000.0, who, what.get()));
    }
  }
}
