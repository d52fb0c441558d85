package dev.forkline.api.alerts;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.Upload;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads a delivery in batches. Alertmanager never retries a delivery that is refused as too large,
 * so there is no such size.
 */
final class AlertStream {
  private static final ObjectMapper JSON = new ObjectMapper();
  static final int BATCH_ALERTS = 200;
  private static final int BATCH_BYTES = 1 << 20;

  /**
   * Some of a delivery's alerts.
   *
   * @param groupLabels what the delivery is grouped by. It follows the alerts, so only the last
   *     batch has it.
   */
  record Batch(List<JsonNode> alerts, JsonNode groupLabels) {}

  private final Upload body;
  private final Consumer<Batch> taker;
  private final List<JsonNode> alerts = new ArrayList<>();
  private JsonNode groupLabels = MissingNode.getInstance();

  private AlertStream(Upload body, Consumer<Batch> taker) {
    this.body = body;
    this.taker = taker;
  }

  static void read(Upload body, Consumer<Batch> taker) {
    try (JsonParser parser = JSON.createParser(body)) {
      new AlertStream(body, taker).readDelivery(parser);
    } catch (JsonProcessingException e) {
      throw ProblemException.invalid("The body cannot be read: " + e.getOriginalMessage());
    } catch (CharConversionException e) {
      throw ProblemException.invalid("The body must be UTF-8.");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void readDelivery(JsonParser parser) throws IOException {
    boolean listed = false;
    if (parser.nextToken() == JsonToken.START_OBJECT) {
      for (String field; (field = parser.nextFieldName()) != null; ) {
        if (parser.nextToken() == JsonToken.START_ARRAY && field.equals("alerts")) {
          listed = true;
          readAlerts(parser);
        } else if (field.equals("groupLabels")) {
          groupLabels = JSON.readTree(parser);
        } else {
          parser.skipChildren();
        }
      }
    }
    if (!listed || parser.nextToken() != null) {
      throw ProblemException.invalid("The body must be one JSON object with a list \"alerts\".");
    }
    handOver();
  }

  private void readAlerts(JsonParser parser) throws IOException {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (alerts.size() == BATCH_ALERTS || body.heldBytes() > BATCH_BYTES) {
        handOver();
      }
      alerts.add(JSON.readTree(parser));
    }
  }

  private void handOver() {
    taker.accept(new Batch(List.copyOf(alerts), groupLabels));
    alerts.clear();
    body.forget();
  }
}
