package dev.forkline.sim.cluster;

import dev.forkline.sim.script.Front;
import dev.forkline.sim.script.Playwright;
import dev.forkline.sim.script.Script;
import dev.forkline.sim.world.Dice;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/** What one seed runs, and on what. */
public record Setting(
    int coordinators,
    int shards,
    int workers,
    List<Script> scripts,
    List<String> namespaces,
    int workflows,
    boolean hostilePlanner,
    boolean unlimitedGuessing,
    boolean guarded,
    boolean declaredLimits,
    boolean sharesReads,
    boolean pooled,
    Line line,
    Front front,
    boolean throughCodec) {
  /** How the workers of pools are linked. */
  public enum Line {
    FAST,
    SLOW,
    /** Like the cluster's own, so that they stage nothing, as those of release 0.3. */
    NONE,
    /** With no other fault. */
    SLOW_ALONE
  }

  /** Compiling a runbook costs more than running a seed, so neighbouring seeds share a few. */
  private static final int SEEDS_PER_BLOCK = 40;

  private static final int SCRIPTS_PER_BLOCK = 4;
  private static final int SEEDS_PER_POOLED_ONE = 7;
  private static final int SEEDS_PER_LARGE_ONE = 11;

  /** With more coordinators, each has only some of the workers. */
  private static final int MOST_WITH_ALL_LINKS = 5;

  public static Setting draw(long seed, World world) {
    Dice dice = world.dice();
    boolean fan = dice.chance(0.02);
    if (fan) {
      world.mix().insistOn(Fault.WORKER_CRASH);
    }
    boolean pooled = !fan && seed % SEEDS_PER_POOLED_ONE == 0;
    Line line =
        pooled
            ? Line.values()[Math.floorMod(seed / SEEDS_PER_POOLED_ONE, Line.values().length)]
            : Line.NONE;
    if (line == Line.SLOW_ALONE) {
      world.mix().clear();
    }
    boolean guarded = !fan && dice.chance(0.5);
    var scripts = new ArrayList<Script>();
    long first = seed / SEEDS_PER_BLOCK * SCRIPTS_PER_BLOCK;
    int offset = dice.between(0, SCRIPTS_PER_BLOCK - 1);
    for (int count = fan ? 0 : dice.oneOf(1, 1, 2); scripts.size() < count; ) {
      scripts.add(Playwright.script(first + (offset + scripts.size()) % SCRIPTS_PER_BLOCK));
    }
    int more = seed % SEEDS_PER_LARGE_ONE == 5 ? MOST_WITH_ALL_LINKS : 0;
    return new Setting(
        more + dice.between(1, 3),
        dice.between(1, 3),
        fan ? 12 : more / 2 + dice.between(1, 3),
        fan ? List.of(Playwright.fan()) : scripts,
        dice.chance(0.25) ? List.of("north", "south") : List.of("north"),
        fan ? 4 : dice.between(2, 12),
        dice.chance(fan ? 0.7 : 0.35),
        fan || dice.chance(0.5),
        guarded,
        guarded && dice.chance(0.6),
        !fan && dice.chance(0.4),
        pooled,
        line,
        Front.of(seed),
        dice.chance(0.03));
  }

  boolean hasSubsets() {
    return coordinators > MOST_WITH_ALL_LINKS;
  }

  /** What is declared for the server that every tool but the pager is on, or 0. */
  public int serverLimit() {
    return declaredLimits && !pooled && workflows % 3 == 0 ? 2 + workers : 0;
  }

  @Override
  public String toString() {
    return "%d coordinators, %d shards, %d workers, %d workflows, %s planner%s%s%s"
        .formatted(
            coordinators,
            shards,
            workers,
            workflows,
            hostilePlanner ? "hostile" : "real",
            declaredLimits ? ", declared limits" : guarded ? ", guarded" : ", unguarded",
            pooled ? ", pools, line " + line : "",
            front == Front.POST ? "" : ", GETs with " + front);
  }
}
