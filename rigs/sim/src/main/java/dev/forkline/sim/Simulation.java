package dev.forkline.sim;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.sim.cluster.Clients;
import dev.forkline.sim.cluster.Cluster;
import dev.forkline.sim.cluster.Setting;
import dev.forkline.sim.oracle.Oracle;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed, from the first election until everything has finished and been given back. */
public final class Simulation {
  /** Far longer than any retry, time-out or retention that a script or a worker has. */
  private static final long PATIENCE_MILLIS = 15 * 60_000;

  private static final long MAX_EVENTS = 3_000_000;
  private static final long LOOK_EVERY_MILLIS = 5_000;

  /** How a seed went. {@code failure} is a broken promise, or an exception in the system. */
  public record Verdict(
      long seed, long events, Set<Race> races, @Nullable RuntimeException failure) {}

  private final World world;
  private final Cluster cluster;
  private final Clients clients;
  private boolean finished;

  private Simulation(long seed, World world) {
    this.world = world;
    Setting setting = Setting.draw(seed, world);
    world.tell("seed " + seed, () -> setting + ", faults " + world.mix());
    cluster =
        new Cluster(world, setting, new Oracle(world, setting.scripts(), setting.serverLimit()));
    clients = new Clients(cluster);
  }

  /** Runs a seed. {@code trace} gets a line for each thing that happens. */
  public static Verdict run(long seed, @Nullable Consumer<String> trace) {
    var world = new World(seed, trace);
    RuntimeException failure = null;
    try {
      new Simulation(seed, world).run();
    } catch (RuntimeException e) {
      world.tell("FAILED", e::toString);
      failure = e;
    }
    return new Verdict(seed, world.events(), world.reached(), failure);
  }

  private void run() {
    cluster.start();
    clients.start();
    world.after(world.calmAt() - world.now(), () -> world.tell("calm", () -> "the faults stop"));
    world.after(world.calmAt() - world.now() + LOOK_EVERY_MILLIS, this::look);
    while (!finished && world.step()) {
      require(world.events() < MAX_EVENTS, "nothing spins", world.events());
    }
  }

  private void look() {
    String left = cluster.leftovers();
    finished = left == null && clients.busy() == 0;
    require(
        finished || world.now() < world.calmAt() + PATIENCE_MILLIS,
        "everything finishes once the faults stop",
        left != null ? left : "a client still waits");
    world.after(LOOK_EVERY_MILLIS, this::look);
  }
}
