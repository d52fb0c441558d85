package dev.forkline.runbook;

import java.util.ArrayList;
import java.util.List;

/** An {@code include} or a {@code repeat}, and where its steps lie once they are written out. */
final class Block {
  static final List<String> INCLUDE_FIELDS = List.of("id", "description", "if", "include", "args");
  static final List<String> REPEAT_FIELDS =
      List.of("id", "description", "if", "repeat", "while", "steps");

  /** With those of the blocks around it. */
  final String id;

  final Field field;
  final StepList outer;
  final int first;

  /** Its rounds, or the one list of the runbook that it includes. None if it has a mistake. */
  final List<StepList> lists = new ArrayList<>();

  /** The index after its last step's. */
  int end;

  Block(Field field, StepList outer, int first) {
    id = outer.fullId(field.node().path("id").asText());
    this.field = field;
    this.outer = outer;
    this.first = first;
  }

  boolean repeats() {
    return !field.node().has("include");
  }

  int stepsPerList() {
    return (end - first) / lists.size();
  }

  boolean isOrLiesIn(Block other) {
    return equals(other) || outer.outwards().anyMatch(list -> other.equals(list.owner));
  }
}
