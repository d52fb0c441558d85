package dev.forkline.runbook.layout;

import dev.forkline.runbook.document.Field;
import java.util.ArrayList;
import java.util.List;

/** An {@code include} or a {@code repeat}, and where its steps lie once they are written out. */
public final class Block {
  public static final List<String> INCLUDE_FIELDS =
      List.of("id", "description", "if", "include", "args");
  public static final List<String> REPEAT_FIELDS =
      List.of("id", "description", "if", "repeat", "while", "steps");

  /** With those of the blocks around it. */
  public final String id;

  public final Field field;
  public final StepList outer;
  public final int first;

  /** Its rounds, or the one list of the runbook that it includes. None if it has a mistake. */
  public final List<StepList> lists = new ArrayList<>();

  int end;

  Block(Field field, StepList outer, int first) {
    id = outer.fullId(field.node().path("id").asText());
    this.field = field;
    this.outer = outer;
    this.first = first;
  }

  /** The index after its last step's. */
  public int end() {
    return end;
  }

  public boolean repeats() {
    return !field.node().has("include");
  }

  public int stepsPerList() {
    return (end - first) / lists.size();
  }

  public boolean isOrLiesIn(Block other) {
    return equals(other) || outer.outwards().anyMatch(list -> other.equals(list.owner));
  }
}
