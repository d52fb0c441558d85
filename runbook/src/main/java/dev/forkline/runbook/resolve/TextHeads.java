package dev.forkline.runbook.resolve;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Regexes;
import dev.forkline.runbook.json.HalfPairs;
import dev.forkline.runbook.json.JsonText;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks the real parsers whether anything could follow a text's head and make it valid. */
final class TextHeads {
  /** A head's own head proves as much, so a long one is cut. */
  private static final int MAX_CHARS = 4096;

  private static final long MAX_INSTRUCTIONS = 100_000;

  /** One of these ends any token of JSON that a head can stop in. */
  private static final List<String> JSON_ENDINGS =
      List.of("", "0", "0000", "n", "e", "ue", "rue", "se", "lse", "alse", "l", "ll", "ull");

  /** One of these changes the complaint about any construct that is merely unfinished. */
  private static final List<String> REGEX_SEQUELS = List.of("0", "<");

  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build();

  private TextHeads() {}

  static boolean mayBeginJson(String head) {
    String cut = cut(head);
    return JSON_ENDINGS.stream().anyMatch(ending -> isJsonSoFar(cut + ending + " "));
  }

  static boolean mayBeginJsonLines(String head) {
    List<String> lines = (cut(head) + " ").lines().toList();
    String last = lines.getLast().substring(0, lines.getLast().length() - 1);
    return lines.subList(0, lines.size() - 1).stream().allMatch(it -> it.isBlank() || isJson(it))
        && (last.isBlank() || mayBeginJson(last));
  }

  private static boolean isJson(String text) {
    try {
      var _ = JsonText.checked(HalfPairs.escapedIn(text));
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private static boolean isJsonSoFar(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    try (JsonParser parser = JSON.createNonBlockingByteArrayParser()) {
      ((ByteArrayFeeder) parser.getNonBlockingInputFeeder()).feedInput(bytes, 0, bytes.length);
      boolean isWhole = false;
      while (parser.nextToken() != JsonToken.NOT_AVAILABLE) {
        if (isWhole) {
          return false;
        }
        isWhole = parser.getParsingContext().inRoot();
      }
      return true;
    } catch (IOException e) {
      return e instanceof StreamConstraintsException;
    }
  }

  static boolean mayBeginRegex(String head) {
    String complaint = complaintAbout(head);
    return complaint == null
        || complaint.contains("missing closing")
        || REGEX_SEQUELS.stream().anyMatch(it -> !complaint.equals(complaintAbout(head + it)));
  }

  /** Null also if it is not safe to compile. */
  private static @Nullable String complaintAbout(String regex) {
    try {
      Regexes.check(regex);
      if (Regexes.instructions(regex) <= MAX_INSTRUCTIONS) {
        Pattern.compile(regex);
      }
      return null;
    } catch (PatternSyntaxException e) {
      return e.getMessage();
    } catch (ExpressionException | IndexOutOfBoundsException e) {
      return null;
    }
  }

  private static String cut(String head) {
    return head.substring(0, Math.min(head.length(), MAX_CHARS));
  }
}
