package dev.forkline.client;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.regex.Pattern;

/** Reads each fraction as a decimal, except {@code -0.0}, which only a double can hold. */
final class ExactNumbers extends JsonParserDelegate {
  private static final Pattern NEGATIVE_ZERO = Pattern.compile("-0(\\.0+)?([eE].*)?");

  ExactNumbers(JsonParser parser) {
    super(parser);
  }

  static JsonNode read(ObjectMapper mapper, byte[] text, int from, int length) throws IOException {
    try (var parser = new ExactNumbers(mapper.createParser(text, from, length))) {
      JsonNode tree = mapper.readTree(parser);
      return requireNonNullElse(tree, MissingNode.getInstance());
    }
  }

  @Override
  public NumberTypeFP getNumberTypeFP() throws IOException {
    return NEGATIVE_ZERO.matcher(getText()).matches()
        ? NumberTypeFP.DOUBLE64
        : NumberTypeFP.BIG_DECIMAL;
  }
}
