package dev.forkline.core.predictor;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One topic's {@link ClueTrust} for each clue, by name. It decides which clues hear a lesson. */
final class Experts {
  // Two stand for no clue: that of the step as a whole, and that of its arguments together.
  static final String STEP = "step";
  static final String ARGUMENTS = "arguments";

  private static final int MAX_EXPERTS = 40;

  @JsonValue private final Map<String, ClueTrust> byClue;

  /** Kept so that a guess need not visit the rest. Null if it is not known. */
  private @Nullable List<Map.Entry<String, ClueTrust>> mattering;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  Experts(Map<String, ClueTrust> byClue) {
    this.byClue = new LinkedHashMap<>(byClue);
  }

  ClueTrust of(String clue) {
    return byClue.computeIfAbsent(clue, _ -> new ClueTrust());
  }

  @Nullable ClueTrust find(String clue) {
    return byClue.get(clue);
  }

  /** The few single clues that matter. */
  List<Map.Entry<String, ClueTrust>> mattering() {
    if (mattering == null) {
      mattering =
          byClue.entrySet().stream()
              .filter(expert -> expert.getValue().matters() && !expert.getKey().equals(ARGUMENTS))
              .toList();
    }
    return mattering;
  }

  void credit(ClueTrust expert, double gain) {
    boolean mattered = expert.matters();
    expert.credit(gain);
    if (expert.matters() != mattered) {
      mattering = null;
    }
  }

  boolean admits(Clue clue, boolean evenIfIdle) {
    ClueTrust expert = byClue.size() < MAX_EXPERTS ? of(clue.name()) : find(clue.name());
    return expert != null && (evenIfIdle || !expert.isIdle());
  }

  /** A name that is new may have a stem that is not, by which its answer can be looked up. */
  void admitStemsOf(List<Clue> clues, Question question) {
    for (Clue clue : clues) {
      if (clue.value().isTextual() && !Clue.isOutput(clue.name()) && of(clue.name()).isOftenNew()) {
        Piece.stemsOf(clue.name()).stream()
            .filter(stem -> byClue.size() < MAX_EXPERTS && stem.in(question) != null)
            .forEach(stem -> of(stem.name()));
      }
    }
  }

  void addStems(List<Clue> clues, Question question, boolean evenIfIdle) {
    byClue.forEach(
        (name, expert) -> {
          boolean hears = (evenIfIdle || !expert.isIdle()) && Piece.named(name) != null;
          Clue stem = hears ? question.clue(name) : null;
          if (stem != null) {
            clues.add(stem);
          }
        });
  }

  long bytes() {
    return (long) ClueTrust.BYTES * byClue.size();
  }
}
