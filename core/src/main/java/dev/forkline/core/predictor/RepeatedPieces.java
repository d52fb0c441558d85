package dev.forkline.core.predictor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pieces of clues that one topic's answers repeat. The pod {@code cart-7d9f8-x2k4q} gives
 * the set {@code cart-7d9f8}, which is both its first two words and all but its last. So each cut
 * that would give a piece is kept as a theory, and later names tell them apart.
 *
 * <p>It is not saved. Patterns spell their cuts, and a lesson or two bring the theories back.
 */
final class RepeatedPieces {
  /** About the most that it takes. */
  static final int BYTES = 4_000;

  private static final int MAX_THEORIES = 48;
  private static final int MAX_TEXTS = 8;
  private static final int MEMORY = 32;

  /** A new theory counts as having missed the lessons before it, up to so many. */
  private static final int MOST_MISSED = 7;

  private static final float RATE_TO_USE = 0.3f;
  private static final float RATE_TO_KEEP = 0.08f;

  private static final class Theory {
    final Piece piece;
    float rate;
    int trials;
    @Nullable String latest;
    boolean hasChanged;

    Theory(Piece piece, String text, int missed) {
      this.piece = piece;
      latest = text;
      trials = missed + 1;
      rate = 1f / trials;
    }

    /** Only a change tells. A word that every name has is better kept as plain text. */
    void test(@Nullable String text, Set<String> shared) {
      boolean hit = text != null && shared.contains(text);
      boolean changed = !Objects.equals(text, latest);
      hasChanged |= changed && hit;
      latest = hit ? text : latest;
      if (changed || !hit || !hasChanged) {
        trials = Math.min(trials + 1, MEMORY);
        rate += ((hit && changed ? 1 : 0) - rate) / trials;
      }
    }
  }

  private final List<Theory> theories = new ArrayList<>();
  private int lessons;

  /** Tests its theories on an answer. With {@code searches}, or while new, it looks for more. */
  void learn(List<Clue> clues, JsonNode meaning, boolean searches) {
    boolean findsMore = searches || lessons < MOST_MISSED;
    var texts = new ArrayList<Words>();
    if (findsMore || !theories.isEmpty()) {
      collectTexts(meaning, texts);
    }
    for (Clue clue : texts.isEmpty() ? List.<Clue>of() : clues) {
      if (clue.value().isTextual() && (findsMore || hasTheoryOf(clue))) {
        learn(clue, texts, findsMore);
      }
    }
    theories.removeIf(theory -> theory.rate < RATE_TO_KEEP);
    lessons = Math.min(lessons + 1, MOST_MISSED);
  }

  private boolean hasTheoryOf(Clue clue) {
    return theories.stream().anyMatch(theory -> theory.piece.whole().equals(clue.name()));
  }

  private static void collectTexts(JsonNode answer, List<Words> texts) {
    if (answer.isTextual() && texts.size() < MAX_TEXTS) {
      texts.add(new Words(answer.textValue()));
    }
    answer.forEach(part -> collectTexts(part, texts));
  }

  private void learn(Clue clue, List<Words> texts, boolean findsMore) {
    var name = new Words(clue.value().textValue());
    Map<String, Piece.Span> shared = sharedRuns(name, texts);
    for (Theory theory : theories) {
      if (theory.piece.whole().equals(clue.name())) {
        theory.test(theory.piece.of(name), shared.keySet());
      }
    }
    if (findsMore) {
      shared.remove(clue.value().textValue()); // That is a plain echo.
      shared.forEach(
          (text, run) ->
              Piece.giving(clue.name(), name, run.first(), run.last())
                  .forEach(piece -> propose(piece, text)));
    }
  }

  /** The runs of a name's words that a text has too, and that it does not continue either way. */
  private static Map<String, Piece.Span> sharedRuns(Words name, List<Words> texts) {
    var runs = new LinkedHashMap<String, Piece.Span>();
    for (Words text : texts) {
      for (int first = 0; first < name.count(); first++) {
        for (int at = 0; at < text.count(); at++) {
          int last = first + name.sharedWith(first, text, at) - 1;
          if (last >= first
              && (first == 0 || at == 0 || name.sharedWith(first - 1, text, at - 1) < 2)
              && name.text(first, last).length() >= CluePatterns.MIN_CHARS) {
            runs.putIfAbsent(name.text(first, last), new Piece.Span(first, last));
          }
        }
      }
    }
    return runs;
  }

  private void propose(Piece piece, String text) {
    if (theories.size() < MAX_THEORIES
        && theories.stream().noneMatch(theory -> theory.piece.equals(piece))) {
      theories.add(new Theory(piece, text, lessons));
    }
  }

  /** Adds this question's pieces that answers repeat more often than by chance. */
  void addTo(List<CluePatterns.Source> sources, Question question) {
    for (Theory theory : theories) {
      String text = theory.rate > RATE_TO_USE ? theory.piece.in(question) : null;
      if (text != null) {
        var clue = new Clue(theory.piece.name(), TextNode.valueOf(text));
        sources.add(new CluePatterns.Source(clue, theory.rate));
      }
    }
  }
}
