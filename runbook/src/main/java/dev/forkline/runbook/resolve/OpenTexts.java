package dev.forkline.runbook.resolve;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.forkline.runbook.expression.ValueKind;
import dev.forkline.runbook.resolve.Foreseen.Doomed;
import dev.forkline.runbook.resolve.Foreseen.Known;
import dev.forkline.runbook.resolve.Foreseen.Open;
import dev.forkline.runbook.resolve.Foreseen.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows the known pieces of a text that is partly unknown. Where a method gives null, nothing can
 * be told but kinds.
 */
final class OpenTexts {
  /** Past this many pieces only the first is kept. */
  private static final int MAX_PIECES = 100;

  /** Each conversion fails on a text with any other character, wherever that stands. */
  private static final Map<String, CharMatcher> ALPHABETS =
      Map.of(
          "int", numeralsAnd("eE"),
          "uint", numeralsAnd(""),
          "double", numeralsAnd("aAeEfFiInNtTyY"),
          "timestamp", numeralsAnd(":,tTzZ"),
          "duration", numeralsAnd("dhmnsuµμ"));

  private OpenTexts() {}

  private static CharMatcher numeralsAnd(String letters) {
    return CharMatcher.anyOf("+-." + letters)
        .or(CharMatcher.forPredicate(Character::isDigit))
        .or(CharMatcher.whitespace());
  }

  static @Nullable Foreseen call(String function, List<Foreseen> operands) {
    if (function.equals("_+_") && operands.stream().anyMatch(it -> it.is(ValueKind.TEXT))) {
      List<Part> pieces = operands.stream().flatMap(it -> piecesOf(it).stream()).toList();
      return OpenContainers.of(
          ValueKind.TEXT,
          pieces.size() > MAX_PIECES ? List.of(pieces.getFirst(), Part.unknown()) : pieces,
          operands.stream().anyMatch(Foreseen::isTried));
    }
    Foreseen unreadable = parse(function, operands);
    if (unreadable != null) {
      return unreadable;
    }
    Foreseen text = operands.getFirst();
    if (!(text instanceof Open && text.is(ValueKind.TEXT))) {
      return null;
    }
    return switch (function) {
      case "string" -> text;
      case "split" -> operands.size() == 2 ? split(text, operands.getLast()) : null;
      case "substring" ->
          operands.size() == 3
                  && operands.get(1) instanceof Known(Long from, _)
                  && operands.get(2) instanceof Known(Long to, _)
              ? ofHead(text, from, to)
              : null;
      case "charAt" ->
          operands.get(1) instanceof Known(Long at, _) ? ofHead(text, at, at + 1) : null;
      default -> ALPHABETS.containsKey(function) ? convert(function, text) : null;
    };
  }

  /** Wholly a gap, unless a known piece rests on the value on trial. */
  static JsonNode sketch(Foreseen text, Foresight.Gaps gaps) {
    var known = new ArrayList<>(List.of(""));
    boolean isAnyTried = false;
    for (Part piece : piecesOf(text)) {
      if (piece.isSure() && piece.value() instanceof Known(String letters, boolean isTried)) {
        known.add(known.removeLast() + letters);
        isAnyTried |= isTried;
      } else {
        known.add("");
      }
    }
    return isAnyTried ? gaps.between().apply(known) : gaps.whole();
  }

  private static List<Part> piecesOf(Foreseen text) {
    return text instanceof Known
        ? List.of(Part.of(text))
        : OpenContainers.partsOf(text, ValueKind.TEXT);
  }

  /** Only a text's head tells, since an unknown piece can put all that follows it in quotes. */
  private static @Nullable Foreseen parse(String function, List<Foreseen> operands) {
    return switch (function) {
      case "json.decode" -> parse(function, operands.getFirst(), TextHeads::mayBeginJson);
      case "json.decodeLines" -> parse(function, operands.getFirst(), TextHeads::mayBeginJsonLines);
      case "matches", "regex.extract", "regex.extractAll", "regex.replace" ->
          parse(function, operands.get(1), TextHeads::mayBeginRegex);
      default -> null;
    };
  }

  private static @Nullable Foreseen parse(String function, Foreseen text, Predicate<String> fits) {
    return merged(piecesOf(text)).getFirst().value() instanceof Known(String head, boolean isTried)
            && isTried
            && !fits.test(head)
        ? new Doomed("'%s' fails on any text that begins with \"%s\"".formatted(function, head))
        : null;
  }

  private static @Nullable Foreseen convert(String function, Foreseen text) {
    for (Part piece : piecesOf(text)) {
      if (piece.value() instanceof Known(String known, boolean isTried)
          && isTried
          && !ALPHABETS.getOrDefault(function, CharMatcher.any()).matchesAllOf(known)) {
        return new Doomed("'%s' fails on any text that holds \"%s\"".formatted(function, known));
      }
    }
    return null;
  }

  private static @Nullable Foreseen ofHead(Foreseen text, long from, long to) {
    return piecesOf(text).getFirst().value() instanceof Known(String head, boolean isTried)
            && from >= 0
            && from <= to
            && to <= head.codePointCount(0, head.length())
        ? new Known(
            head.substring(
                head.offsetByCodePoints(0, (int) from), head.offsetByCodePoints(0, (int) to)),
            isTried)
        : null;
  }

  /** A field is known if a known piece holds both its ends. */
  private static @Nullable Foreseen split(Foreseen text, Foreseen by) {
    if (!(by instanceof Known(String separator, _)) || separator.isEmpty()) {
      return null;
    }
    Part others = Part.of(new Open(Set.of(ValueKind.TEXT), text.isTried())).unsure();
    List<Part> pieces = merged(piecesOf(text));
    var fields = new ArrayList<Part>();
    for (int i = 0; i < pieces.size(); i++) {
      // A longer separator may begin in the unknown piece before this one.
      if (pieces.get(i).value() instanceof Known(String known, boolean isTried)
          && (i == 0 || separator.length() == 1)) {
        List<String> cut = Splitter.on(separator).splitToList(known);
        int end = i == pieces.size() - 1 ? cut.size() : cut.size() - 1;
        for (int field = i == 0 ? 0 : 1; field < end; field++) {
          fields.add(Part.of(new Known(cut.get(field), isTried)));
        }
      } else {
        fields.add(others);
      }
    }
    return OpenContainers.of(ValueKind.LIST, fields, text.isTried());
  }

  /** With no two known pieces side by side. */
  private static List<Part> merged(List<Part> pieces) {
    var merged = new ArrayList<Part>();
    for (Part piece : pieces) {
      if (!merged.isEmpty()
          && merged.getLast().value() instanceof Known(String head, boolean isTried)
          && piece.value() instanceof Known(String tail, _)) {
        merged.set(merged.size() - 1, Part.of(new Known(head + tail, isTried || piece.isTried())));
      } else {
        merged.add(piece);
      }
    }
    return merged;
  }
}
