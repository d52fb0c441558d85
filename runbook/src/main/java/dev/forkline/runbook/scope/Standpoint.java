package dev.forkline.runbook.scope;

import static java.util.Objects.requireNonNull;

import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.layout.StepList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A place in a runbook, and what its expressions' paths stand for there. */
public final class Standpoint {
  /** What blocks give one {@link StepList}. Each is null if there is none. */
  public record Setting(
      @Nullable Formula guard, @Nullable Formula input, @Nullable Formula rounds) {
    static final Setting PLAIN = new Setting(null, null, null);
  }

  public final StepList list;
  public final Setting setting;

  /** How many steps can be read from it. */
  final int position;

  final Outline outline;

  /** It is filled as the runbook is read, and only in one that has a block. */
  private final Map<AccessPath, Formula> formulas = new HashMap<>();

  Standpoint(StepList list, Setting setting, int position, Outline outline) {
    this.list = list;
    this.setting = setting;
    this.position = position;
    this.outline = outline;
  }

  /** Null if the path is followed in the variable itself. */
  public @Nullable Formula formulaOf(AccessPath access) {
    return formulas.isEmpty() ? null : formulas.get(access);
  }

  /** The same, for a path that is being read. */
  @Nullable Formula resolve(AccessPath access, Selection.Effort effort) {
    return formulas.computeIfAbsent(
        access, _ -> select(access.variable(), new Selection(access, effort)));
  }

  /** A variable, as far as a route goes into it. */
  @Nullable Formula select(Variable variable, Selection route) {
    Formula whole =
        switch (variable) {
          case INPUT -> setting.input();
          case ROUNDS -> setting.rounds();
          case STEPS -> steps(route.key());
          default -> null;
        };
    return whole == null ? null : whole.along(route);
  }

  private Formula steps(@Nullable String only) {
    var members = new LinkedHashMap<String, Formula>();
    for (String id : only == null ? list.visible().keySet() : Set.of(only)) {
      StepList.Named named = list.find(id);
      if (named != null && canRead(named)) {
        members.put(id, valueOf(named));
      }
    }
    return new Formula.Composite(members);
  }

  boolean canRead(StepList.Named named) {
    return named.block() == null
        ? named.first() < position
        : named.block().end() <= position && outline.valueOf(named.block()) != null;
  }

  private Formula valueOf(StepList.Named named) {
    return named.block() == null
        ? new Formula.StepOutput(named.first(), Selection.WHOLE)
        : requireNonNull(outline.valueOf(named.block()));
  }
}
