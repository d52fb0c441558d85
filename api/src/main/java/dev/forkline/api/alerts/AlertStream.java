package dev.forkline.api.alerts;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.Upload;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Reads a delivery in batches. Alertmanager never retries a delivery that is refused as too large,
 * so there is no such size. Of each alert it keeps only the texts that {@link Alert} reads, unless
 * a signal may need it whole.
 */
final class AlertStream {
  /** Stands for an alert that is past its limit. */
  static final JsonNode TOO_LARGE = JsonNodeFactory.instance.missingNode();

  static final int BATCH_ALERTS = 200;
  private static final int BATCH_BYTES = 1 << 20;
  private static final int MAX_ALERT_BYTES = ApiLimits.MAX_LARGE_BODY_BYTES;

  /**
   * More than the parser reads ahead, so that an alert with a clipped string is surely too large.
   */
  private static final int MAX_STRING_BYTES = MAX_ALERT_BYTES + (64 << 10);

  /** About what a label costs in memory, beside its text. */
  private static final int LABEL_BYTES = 200;

  /** The same for an alert. */
  private static final int ALERT_BYTES = 1 << 10;

  private static final Set<String> TEXTS =
      Set.of("status", "fingerprint", "startsAt", "endsAt", "generatorURL");
  private static final Set<String> MAPS = Set.of("labels", "annotations");
  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build();

  private final Upload body;
  private final boolean keepsAll;
  private final JsonParser parser;
  private final Consumer<List<JsonNode>> taker;
  private final List<JsonNode> alerts = new ArrayList<>();

  private long heldBefore;

  private AlertStream(
      Upload body, boolean keepsAll, JsonParser parser, Consumer<List<JsonNode>> taker) {
    this.keepsAll = keepsAll;
    this.body = body;
    this.parser = parser;
    this.taker = taker;
  }

  /** Returns how many alerts the sender says that it has left out. */
  static long read(Upload body, boolean keepsAll, Consumer<List<JsonNode>> taker) {
    try (JsonParser parser = JSON.createParser(new ClippedStrings(body, MAX_STRING_BYTES))) {
      return new AlertStream(body, keepsAll, parser, taker).readDelivery();
    } catch (JsonProcessingException e) {
      throw ProblemException.invalid("The body cannot be read: " + e.getOriginalMessage());
    } catch (CharConversionException e) {
      throw ProblemException.invalid("The body must be UTF-8.");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long readDelivery() throws IOException {
    boolean listed = false;
    long truncated = 0;
    if (parser.nextToken() == JsonToken.START_OBJECT) {
      for (String field; (field = parser.nextFieldName()) != null; ) {
        if (parser.nextToken() == JsonToken.START_ARRAY && field.equals("alerts")) {
          listed = true;
          readAlerts();
        } else if (parser.hasToken(JsonToken.VALUE_NUMBER_INT) && field.equals("truncatedAlerts")) {
          truncated = parser.getLongValue();
        } else {
          skip();
        }
      }
    }
    if (!listed || parser.nextToken() != null) {
      throw ProblemException.invalid("The body must be one JSON object with a list \"alerts\".");
    }
    handOver();
    return truncated;
  }

  private void readAlerts() throws IOException {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (alerts.size() == BATCH_ALERTS || body.heldBytes() > BATCH_BYTES) {
        handOver();
      }
      heldBefore = body.heldBytes();
      body.hold(ALERT_BYTES);
      alerts.add(readAlert());
    }
  }

  private JsonNode readAlert() throws IOException {
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      return readText();
    }
    ObjectNode alert = JsonNodeFactory.instance.objectNode();
    for (String field; (field = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      if (TEXTS.contains(field)) {
        alert.set(field, readText());
      } else if (MAPS.contains(field)) {
        alert.set(field, readTexts());
      } else if (keepsAll && !isTooLarge()) {
        body.hold(field.length());
        alert.set(field, readAny());
      } else {
        skip();
      }
    }
    return isTooLarge() ? TOO_LARGE : alert;
  }

  private JsonNode readAny() throws IOException {
    body.hold(LABEL_BYTES);
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return readText();
    }
    if (parser.currentToken().isScalarValue()) {
      return switch (parser.currentToken()) {
        case VALUE_NUMBER_INT -> BigIntegerNode.valueOf(parser.getBigIntegerValue());
        case VALUE_NUMBER_FLOAT -> DoubleNode.valueOf(parser.getDoubleValue());
        case VALUE_NULL -> NullNode.getInstance();
        default -> BooleanNode.valueOf(parser.getBooleanValue());
      };
    }
    boolean isObject = parser.hasToken(JsonToken.START_OBJECT);
    ObjectNode members = JsonNodeFactory.instance.objectNode();
    ArrayNode items = JsonNodeFactory.instance.arrayNode();
    while (!parser.nextValue().isStructEnd()) {
      if (isTooLarge()) {
        skip();
      } else if (isObject) {
        body.hold(parser.currentName().length());
        members.set(parser.currentName(), readAny());
      } else {
        items.add(readAny());
      }
    }
    return isObject ? members : items;
  }

  private JsonNode readTexts() throws IOException {
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      return readText();
    }
    ObjectNode texts = JsonNodeFactory.instance.objectNode();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      if (isTooLarge()) {
        skip();
      } else {
        body.hold(LABEL_BYTES + name.length());
        texts.set(name, readText());
      }
    }
    return texts;
  }

  /** Anything but a string or null is a mistake, which a small value shows as well as a large. */
  private JsonNode readText() throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      return NullNode.getInstance();
    }
    if (parser.hasToken(JsonToken.VALUE_STRING) && !isTooLarge()) {
      body.keep(true);
      long before = body.heldBytes();
      String text = parser.getText();
      // The parser may have read it ahead, while nothing was kept.
      body.hold((int) Math.max(0, text.length() - (body.heldBytes() - before)));
      return TextNode.valueOf(text);
    }
    skip();
    return BooleanNode.FALSE;
  }

  /**
   * The parser passes over a string only on its way to the next token, so this lasts until then.
   */
  private void skip() throws IOException {
    body.keep(false);
    parser.skipChildren();
  }

  private boolean isTooLarge() {
    return body.heldBytes() - heldBefore > MAX_ALERT_BYTES;
  }

  private void handOver() {
    taker.accept(List.copyOf(alerts));
    alerts.clear();
    body.forget();
  }
}
