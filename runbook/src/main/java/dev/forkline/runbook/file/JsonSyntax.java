package dev.forkline.runbook.file;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.IntNode;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reads JSON values, one after another. */
final class JsonSyntax {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build();
  private static final ObjectMapper MAPPER = new ObjectMapper(FACTORY);

  private JsonSyntax() {}

  static void read(String text, TreeBuilder to) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      while (parser.nextToken() != null) {
        token(parser, to);
      }
    } catch (JsonProcessingException e) {
      throw unreadable(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void token(JsonParser parser, TreeBuilder to) throws IOException {
    int line = parser.currentTokenLocation().getLineNr();
    switch (parser.currentToken()) {
      case START_OBJECT -> to.start(true, line);
      case START_ARRAY -> to.start(false, line);
      case END_OBJECT, END_ARRAY -> to.end();
      case FIELD_NAME -> to.key(parser.currentName(), line);
      default -> {
        JsonNode value = MAPPER.readTree(parser);
        if (value.isDouble() && Double.isInfinite(value.doubleValue())) {
          to.slip(line, "this number is too large for a 64-bit fraction.", "Put it in quotes.");
          value = IntNode.valueOf(0);
        }
        to.scalar(value, line);
      }
    }
  }

  private static UnreadableException unreadable(JsonProcessingException e) {
    JsonLocation at = e.getLocation();
    // Jackson goes on to name its own settings, which a user cannot change.
    String cause =
        e.getOriginalMessage()
            .replaceAll(
                "(?s) ?\\((not recognized as|start marker|for \\w+ starting).*|: enable `.*", "");
    String fix =
        cause.matches("(?s).*[‘’“”„].*")
            ? "Change the curly quotes to straight ones."
            : "JSON needs double quotes, and allows no comments or trailing commas.";
    return new UnreadableException(
        at == null ? 1 : Math.max(1, at.getLineNr()), "not valid JSON: " + cause + ".", fix);
  }
}
