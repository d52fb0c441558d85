package dev.forkline.runbook.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.hash.Hashing;
import dev.cel.common.internal.DateTimeHelpers;
import dev.cel.common.values.CelByteString;
import dev.cel.common.values.NullValue;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.json.HalfPairs;
import dev.forkline.runbook.json.JsonScan;
import dev.forkline.runbook.json.JsonText;
import dev.forkline.runbook.json.TreeMaker;
import dev.forkline.runbook.json.TreePacker;
import dev.forkline.runbook.json.Usage;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Turns text into values, and values into text. */
final class Conversions {
  private Conversions() {}

  static double toFraction(Object value) {
    return value instanceof String text
        ? Numbers.parseFraction(text)
        : Numbers.toFraction("double", value);
  }

  static long toInteger(Object value) {
    return switch (value) {
      case Long integer -> integer;
      case String text -> Numbers.parseInteger(text);
      case Instant instant -> instant.getEpochSecond();
      case Object number when Numbers.isNumber(number) -> Numbers.toInteger(number);
      default -> throw Functions.misfit("int");
    };
  }

  static String toText(Object value) {
    return switch (value) {
      case String _, Boolean _, Instant _ -> value.toString();
      case Duration duration -> DateTimeHelpers.toString(duration);
      case CelByteString bytes when bytes.isValidUtf8() -> bytes.toStringUtf8();
      case CelByteString _ -> throw new ExpressionException("the bytes are not valid UTF-8");
      case Object number when Numbers.isNumber(number) -> Numbers.text(number);
      default -> throw Functions.misfit("string");
    };
  }

  static String sha256(Object value) {
    if (value instanceof String || value instanceof CelByteString) {
      return Hashing.sha256().hashBytes(toBytes(value).toByteArray()).toString();
    }
    throw Functions.misfit("hash.sha256");
  }

  static CelByteString toBytes(Object value) {
    return switch (value) {
      case CelByteString bytes -> bytes;
      case String text when !HalfPairs.occurIn(text) -> CelByteString.copyFromUtf8(text);
      case String _ -> throw new ExpressionException("the text holds half a surrogate pair");
      default -> throw Functions.misfit("bytes");
    };
  }

  static Object decode(Object text) {
    String json = textOf("json.decode", text);
    return Values.toCel(TreePacker.make(maker -> new Decoder(maker).decode(json, "the text")));
  }

  /** One value for each line that is not blank. */
  static Object decodeLines(Object text) {
    return Values.toCel(TreePacker.make(maker -> decodeLines(text, maker)));
  }

  private static JsonNode decodeLines(Object text, TreeMaker maker) {
    ArrayNode values = maker.newList();
    var decoder = new Decoder(maker);
    int number = 0;
    for (var lines = textOf("json.decodeLines", text).lines().iterator(); lines.hasNext(); ) {
      String line = lines.next();
      number++;
      if (!line.isBlank()) {
        values.add(decoder.decode(line, "line " + number));
      }
    }
    return maker.finish(values);
  }

  /** A body of one line has been parsed already, and one of none is null. */
  static Object decodeBodyLines(Object body) {
    return body instanceof String
        ? decodeLines(body)
        : body instanceof NullValue ? List.of() : List.of(body);
  }

  private static String textOf(String function, Object value) {
    if (value instanceof String || value instanceof CelByteString) {
      return toText(value);
    }
    throw Functions.misfit(function);
  }

  /** Counts its values before it builds them, since each takes many times its text. */
  private static final class Decoder {
    private final TreeMaker maker;
    private long values;

    Decoder(TreeMaker maker) {
      this.maker = maker;
    }

    JsonNode decode(String text, String what) {
      try {
        byte[] json = JsonText.checked(HalfPairs.escapedIn(text));
        values += JsonScan.valuesRead(Usage.whole(), json);
        Budget.CURRENT.get().foresee(WorkCosts.ELEMENT * values);
        return Usage.whole().parse(json, maker);
      } catch (IllegalArgumentException e) {
        throw new ExpressionException(what + " cannot be read: " + e.getMessage());
      }
    }
  }

  static String encode(Object value) {
    try {
      byte[] json =
          JsonText.canonical(Values.toJson(value), Limits.MAX_ARGS_BYTES, Limits.MAX_JSON_DEPTH);
      return new String(json, UTF_8);
    } catch (IllegalArgumentException e) {
      throw new ExpressionException("its JSON is " + e.getMessage());
    }
  }
}
