package dev.forkline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LargeAnswerTest {
  @Test
  void readsLikeAPlainTree() throws IOException {
    var mapper = new ObjectMapper();
    String text =
        """
        {"id":"é","input":{"a":{"b":[1,{"c":null}]}},"steps":[{"args":[],"output":{"é":[7,"}"]}},\
        {"args":[[1],2.5,-0.0],"output":-0.0,"step":"text","error":null},{"output":{}}],"output":null}\
        """;

    JsonNode state = new LargeAnswer(mapper, text.getBytes(UTF_8)).tree();
    JsonNode plain = Cluster.parse(text.getBytes(UTF_8));

    assertThat(state).isEqualTo(plain).hasToString(text);
    assertThat(plain).isEqualTo(state);
    assertThat(state.at("/steps/0/output/é/1").asText()).isEqualTo("}");
    assertThat(state.at("/steps/1/args/3").isMissingNode()).isTrue();
  }
}
