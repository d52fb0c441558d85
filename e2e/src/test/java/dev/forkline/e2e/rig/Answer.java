package dev.forkline.e2e.rig;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpHeaders;

/** What a coordinator said. {@code repeated}: an earlier try of the request may have counted. */
public record Answer(int status, HttpHeaders headers, String text, boolean repeated) {
  public Answer is(Integer... statuses) {
    assertThat(status).as("status of %s", text).isIn((Object[]) statuses);
    return this;
  }

  public Answer isCreated() {
    return repeated ? is(200, 201) : is(201);
  }

  /** For a decision, whose repeat conflicts with its first try. Check its effect afterwards. */
  public Answer isDecided() {
    return repeated ? is(200, 409) : is(200);
  }

  public JsonNode json() {
    return Terse.strict(text);
  }

  public String header(String name) {
    return headers.firstValue(name).orElse("");
  }

  /** Checks that this is an RFC 9457 document for the status, and returns its text. */
  public String isProblem(int expected) {
    is(expected);
    assertThat(header("Content-Type")).startsWith("application/problem+json");
    assertThat(json().path("status").intValue()).isEqualTo(expected);
    assertThat(json().path("title").asText()).isNotBlank();
    assertThat(json().path("detail").asText()).isNotBlank();
    return text;
  }
}
