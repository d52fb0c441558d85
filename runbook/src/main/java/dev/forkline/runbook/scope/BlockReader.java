package dev.forkline.runbook.scope;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableListMultimap;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.layout.Block;
import dev.forkline.runbook.layout.StepList;
import dev.forkline.runbook.layout.WrittenSteps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Walks a runbook's steps in order, and gives each block its formulas and its borders. */
public final class BlockReader {
  private final WrittenSteps written;
  private final Outline outline;
  private final Deque<Block> unread;
  private final ObjIntConsumer<Field> stepReader;
  private final ImmutableListMultimap.Builder<Integer, Border> borders =
      ImmutableListMultimap.builder();
  private int stepsRead;

  /** {@code stepReader} gets each step and its index, once the outline knows its place. */
  public BlockReader(WrittenSteps written, Outline outline, ObjIntConsumer<Field> stepReader) {
    this.stepReader = stepReader;
    this.written = written;
    this.outline = outline;
    unread = new ArrayDeque<>(written.blocks());
    read(written.top(), Standpoint.Setting.PLAIN);
    outline.place(stepsRead, written.top(), Standpoint.Setting.PLAIN);
  }

  /** By the index of the step that they come before. */
  public ImmutableListMultimap<Integer, Border> borders() {
    return borders.build();
  }

  /** Returns what its entries read as, by id. */
  private Map<String, Formula> read(StepList list, Standpoint.Setting setting) {
    var values = new LinkedHashMap<String, Formula>();
    while (true) {
      int index = stepsRead;
      Block block = unread.peek();
      if (block != null && block.first == index && block.outer.equals(list)) {
        Formula value = read(unread.remove(), setting);
        outline.define(block, value);
        values.put(idOf(block.field), value);
      } else if (index < written.fields().size() && written.listOf(index).equals(list)) {
        Field field = written.fields().get(index);
        outline.place(index, list, setting);
        stepReader.accept(field, stepsRead++);
        values.put(idOf(field), new Formula.StepOutput(index, Selection.WHOLE));
      } else {
        return values;
      }
    }
  }

  private Formula read(Block block, Standpoint.Setting around) {
    Standpoint place = outline.standpoint(block.first, block.outer, around);
    Rendered condition = condition(block.field.get("if"), place);
    Formula guard = Formula.Both.of(around.guard(), condition);
    if (condition != null) {
      borders.put(block.first, new Border.Test(block, condition, requireNonNull(guard)));
    }
    Formula value =
        block.repeats() || block.lists.isEmpty()
            ? rounds(block, guard, around)
            : included(block, guard, place);
    return new BlockValue(block, condition, value);
  }

  private static String idOf(Field entry) {
    return entry.node().path("id").asText();
  }

  private @Nullable Rendered condition(Field field, Standpoint place) {
    Expression test = outline.reader(place).expression(field);
    return test == null ? null : new Rendered(new Template.Value(test), place, true);
  }

  private Formula included(Block block, @Nullable Formula guard, Standpoint start) {
    StepList list = block.lists.getFirst();
    Template args = outline.reader(start).object(block.field.get("args"));
    borders.put(block.first, new Border.Entrance(block, guard, new Rendered(args, start, false)));
    var setting =
        new Standpoint.Setting(
            guard, IncludedInput.of(list.inputs, Rendered.of(args, start)), null);
    read(list, setting);
    Standpoint end = outline.standpoint(block.end(), list, setting);
    Template output = outline.reader(end).value(list.runbook.get("output"));
    borders.put(block.end(), new Border.Exit(block, guard, new Rendered(output, end, false)));
    return Rendered.of(output, end);
  }

  private Formula rounds(Block repeat, @Nullable Formula ofBlock, Standpoint.Setting around) {
    var rounds = new ArrayList<Formula>();
    var tests = new ArrayList<RoundGuard>();
    for (StepList round : repeat.lists) {
      Formula earlier = RoundList.ofEarlier(repeat, rounds);
      Standpoint start =
          outline.standpoint(
              round.first, round, new Standpoint.Setting(null, around.input(), earlier));
      Rendered test = condition(repeat.field.get("while"), start);
      Formula guard = ofBlock;
      if (test != null) {
        RoundGuard previous = tests.isEmpty() ? null : tests.getLast();
        tests.add(
            RoundGuard.of(
                round,
                test,
                previous,
                ofBlock,
                previous != null
                    && test.reads.stream()
                        .anyMatch(step -> outline.alwaysRunsUnder(previous, step))));
        guard = tests.getLast();
        borders.put(round.first, new Border.Test(repeat, test, guard));
      }
      if (guard != null) {
        borders.put(round.first, new Border.RoundStart(repeat, guard));
      }
      rounds.add(
          new Formula.Composite(
              read(round, new Standpoint.Setting(guard, around.input(), earlier))));
    }
    return RoundList.ofAll(repeat, rounds, tests);
  }
}
