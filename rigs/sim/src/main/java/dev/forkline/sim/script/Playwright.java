package dev.forkline.sim.script;

import dev.forkline.sim.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Makes up scripts. Each has its own leanings, so some are all reads and some all shared keys. */
public final class Playwright {
  private static final int FAN_WIDTH = 32;

  private final Dice dice;
  private final double writes;
  private final double sharing;
  private final double extras;
  private final boolean grouping;
  private final boolean undoing;
  private final boolean wrapping;
  private final @Nullable String ifBusy;
  private final Groups groups = new Groups();
  private final List<ScriptStep> steps = new ArrayList<>();

  private Playwright(long seed) {
    dice = new Dice(seed);
    grouping = seed % 3 == 0;
    undoing = seed % 7 < 2;
    wrapping = seed % 5 == 1;
    // Four in a row, so that different runbooks of one seed want one lock.
    ifBusy = seed / 4 % 6 != 2 ? null : seed % 4 == 0 ? "skip" : "wait";
    writes = Math.max(undoing ? 0.5 : 0, dice.oneOf(0.1, 0.3, 0.3, 0.7));
    sharing = dice.oneOf(0.0, 0.4, 0.9);
    extras = dice.oneOf(0.05, 0.2, 0.35);
  }

  /** The same number always gives the same script. */
  public static Script script(long number) {
    return new Playwright(number).compose("book" + number);
  }

  /** Two reads in a row, then many that all hang on the second. */
  public static Script fan() {
    var steps = new ArrayList<ScriptStep>();
    for (int index = 0; index < 2 + FAN_WIDTH; index++) {
      Expr arg =
          index == 0 ? new Expr.Service() : new Expr.Part(index == 1 ? 0 : 1, "value", false);
      var read = new ScriptStep.Use(Toolbox.LOGS, List.of(arg), null, 0, null, 0, false, false, 0);
      steps.add(new ScriptStep(index, null, read, false));
    }
    return new Script(
        "fan",
        steps,
        new Expr.Part(2, "value", false),
        0,
        false,
        false,
        new Groups(),
        Safeguards.NONE,
        Wrapping.NONE);
  }

  private Script compose(String name) {
    for (int count = dice.between(2, 8); steps.size() < count; ) {
      Expr unless = dice.chance(0.25) ? expr() : null;
      steps.add(
          unless != null && dice.chance(extras)
              ? new ScriptStep(steps.size(), unless, new ScriptStep.End(dice.chance(0.6)), false)
              : new ScriptStep(steps.size(), unless, action(), dice.chance(0.3)));
      if (grouping
          && steps.getLast().action() instanceof ScriptStep.Use use
          && Toolbox.WRITES.contains(use.tool())
          && dice.chance(use.eachOf() == null ? 0.5 : 0.9)) {
        group(use);
      }
    }
    long deadline = dice.chance(extras) ? dice.millis(1_000, 20_000) : 0;
    return new Script(
        name,
        List.copyOf(steps),
        expr(),
        deadline,
        dice.chance(0.4),
        dice.chance(0.6) && ifBusy == null,
        groups,
        safeguards(),
        wrapping ? Wrapping.draw(steps, groups, dice) : Wrapping.NONE);
  }

  private Safeguards safeguards() {
    var undos = new TreeMap<Integer, String>();
    for (ScriptStep step : steps) {
      if (undoing
          && step.action() instanceof ScriptStep.Use use
          && Toolbox.WRITES.contains(use.tool())
          && use.sharedKey() == null
          && !use.continuesOnDoubt()
          && dice.chance(0.85)) {
        undos.put(step.index(), dice.among(Toolbox.WRITES));
      }
    }
    return new Safeguards(undos, ifBusy);
  }

  /** Gives the write that is the last step an {@code at_once}, or others to go with. */
  private void group(ScriptStep.Use write) {
    int first = steps.size() - 1;
    if (write.eachOf() != null) {
      groups.widen(first, dice.oneOf(1, 2, 2, 5));
      return;
    }
    // They stay out of the list until all are made, so that none reads another.
    var members = new ArrayList<>(List.of(steps.removeLast()));
    for (int count = dice.between(2, 4); members.size() < count; ) {
      Expr unless = dice.chance(0.2) ? expr() : null;
      ScriptStep.Use other = write(List.of(expr()), null, false, 0);
      members.add(new ScriptStep(first + members.size(), unless, other, dice.chance(0.3)));
    }
    members.forEach(member -> groups.join(member.index(), first));
    steps.addAll(members);
  }

  private ScriptStep.Action action() {
    if (dice.chance(extras / 2)) {
      return dice.chance(0.5)
          ? new ScriptStep.Wait(dice.millis(50, 4_000))
          : new ScriptStep.Approval(dice.oneOf(0L, 1_500L));
    }
    if (dice.chance(extras / 3)) {
      return new ScriptStep.Listen(dice.oneOf(0L, 1_500L));
    }
    Integer eachOf = dice.chance(extras) ? Integer.valueOf(listedStep()) : null;
    var args = new ArrayList<>(List.of(expr()));
    if (eachOf != null || dice.chance(0.3)) {
      args.add(eachOf != null ? new Expr.Item() : expr());
    }
    boolean perItem = eachOf != null && args.getFirst().alwaysHasValue() && dice.chance(0.5);
    long timeout = dice.chance(extras / 2) ? dice.oneOf(300L, 1_000L) : 0;
    if (dice.chance(writes)) {
      return write(args, eachOf, perItem, timeout);
    }
    long poll = eachOf == null && dice.chance(extras / 2) ? dice.oneOf(900, 3_000) : 0;
    String tool = dice.chance(0.12) ? Toolbox.HEALTH : dice.oneOf(Toolbox.LOGS, Toolbox.METRICS);
    return new ScriptStep.Use(tool, args, eachOf, poll, null, 0, false, perItem, timeout);
  }

  private ScriptStep.Use write(
      List<Expr> args, @Nullable Integer eachOf, boolean perItem, long timeout) {
    Expr key = dice.chance(sharing) ? dice.oneOf(new Expr.Service(), args.getLast()) : null;
    key = key != null && eachOf != null ? new Expr.Item() : key; // No loop has one key for all.
    String tool = dice.oneOf(Toolbox.PAGE, Toolbox.PAGE, Toolbox.TICKET, Toolbox.CHAT);
    long window = dice.oneOf(1_500L, 6_000L, 3_600_000L);
    return new ScriptStep.Use(
        tool,
        args,
        eachOf,
        0,
        key,
        window,
        dice.chance(extras) && ifBusy == null,
        perItem,
        key == null ? timeout : 0);
  }

  private int listedStep() {
    return !steps.isEmpty()
            && steps.getLast().action() instanceof ScriptStep.Use use
            && use.eachOf() == null
        ? steps.size() - 1
        : -1;
  }

  private Expr expr() {
    if (steps.isEmpty() || dice.chance(0.15)) {
      return dice.chance(0.1) ? new Expr.Start() : new Expr.Service();
    }
    ScriptStep from = dice.chance(0.6) ? steps.getLast() : dice.among(steps);
    return switch (from.action()) {
      case ScriptStep.Wait _, ScriptStep.End _ -> new Expr.Service();
      case ScriptStep.Approval _, ScriptStep.Listen _ -> new Expr.Part(from.index(), "by", true);
      case ScriptStep.Use use when use.eachOf() != null ->
          new Expr.First(from.index(), use.continuesPerItem());
      // A reply's number never repeats, so it cannot be guessed.
      case ScriptStep.Use _ ->
          new Expr.Part(from.index(), dice.chance(0.08) ? "reply" : "value", dice.chance(0.8));
    };
  }
}
