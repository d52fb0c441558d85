package dev.forkline.bench.neighbour;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.forkline.bench.workload.Documents;
import java.io.IOException;
import java.nio.CharBuffer;
import java.util.List;

/** A hash of a JSON value, taken as it streams by, so that gigabytes of answers can be checked. */
@JsonDeserialize(using = Fingerprint.Reader.class)
record Fingerprint(long hash) {
  static Fingerprint of(Object value) {
    return Documents.read(Documents.write(value), Fingerprint.class);
  }

  static Fingerprint ofList(List<Fingerprint> items) {
    long hash = 1;
    for (var item : items) {
      hash = mix(hash, item.hash);
    }
    return new Fingerprint(hash);
  }

  /** This object with one more field. The order of fields makes no difference. */
  Fingerprint with(String name, Object value) {
    return new Fingerprint(hash + mix(name.hashCode(), of(value).hash));
  }

  private static long read(JsonParser json) throws IOException {
    var token = json.currentToken();
    long hash = 1;
    switch (token) {
      case START_ARRAY -> {
        while (json.nextToken() != JsonToken.END_ARRAY) {
          hash = mix(hash, read(json));
        }
      }
      case START_OBJECT -> {
        while (json.nextToken() != JsonToken.END_OBJECT) {
          int name = json.currentName().hashCode();
          json.nextToken();
          hash += mix(name, read(json));
        }
      }
      default -> {
        var text =
            CharBuffer.wrap(json.getTextCharacters(), json.getTextOffset(), json.getTextLength());
        hash = mix(token.id(), text.hashCode());
      }
    }
    return hash;
  }

  private static long mix(long first, long second) {
    return Long.rotateLeft(first * 31 + second, 23) * 0x9E3779B97F4A7C15L;
  }

  static final class Reader extends JsonDeserializer<Fingerprint> {
    @Override
    public Fingerprint deserialize(JsonParser json, DeserializationContext context)
        throws IOException {
      return new Fingerprint(read(json));
    }
  }
}
