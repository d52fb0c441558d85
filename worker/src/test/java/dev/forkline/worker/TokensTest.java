package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.runbook.tool.Destination;
import dev.forkline.runbook.tool.ToolCredentials;
import dev.forkline.worker.auth.AwsSigner;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TokensTest extends Rig {
  @AutoClose private final ScriptedTool issuer = new ScriptedTool();

  TokensTest() throws IOException {}

  private Json guarded(String effect) throws IOException {
    putSecret("KEY", "a-client-secret");
    return tool(
        effect,
        "timeout: 10m",
        "oauth: {token_url: '" + issuer.url() + "', client_id: a, client_secret: KEY}");
  }

  private void issue(String fields) {
    issuer.script =
        request -> request.reply(200, "{\"access_token\":\"a-long-token\"," + fields + "}");
  }

  @Test
  void aTokenThatIsStillGoodServesWhileItsServerHangs() throws Exception {
    issue("\"expires_in\":12");
    leader.read(guarded("read"), "{}");
    issuer.script = _ -> {};

    while (issuer.seen.size() < 2) {
      assertThat(leader.read(guarded("read"), "{}")).isEqualTo(success("{}"));
      Thread.sleep(50);
    }

    assertThat(leader.write(guarded("write"), "{}")).isEqualTo(success("{}"));
    assertThat(issuer.seen).hasSize(2);

    server.script = request -> request.reply(401, "");
    assertThat(leader.write(guarded("write"), "{}"))
        .as("it waits for the new token")
        .isInstanceOf(Outcome.NotApplied.class);
  }

  @Test
  void aReadGetsOneMoreTokenAfterANewOneIsRefused() throws Exception {
    issue("\"expires_in\":60");
    server.script = request -> request.reply(401, "");

    assertThat(leader.read(guarded("read"), "{}")).isInstanceOf(Outcome.NotApplied.class);
    assertThat(leader.read(guarded("read"), "{}")).isInstanceOf(Outcome.Rejected.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"expires_in\":\"\"",
        "\"expires_in\":\"3599.5\"",
        "\"issued_token_type\":\"an odd one\",\"authorization_details\":1",
        "\"expires_in\":null",
        "\"expires_in\":-1",
        "\"expires_in\":\"-1\"",
        "\"scope\":[\"a\"]",
        "\"token_type\":\"BearerToken\""
      })
  void aTokenIsTakenAsServersWriteIt(String field) throws Exception {
    issue(field);

    assertThat(leader.write(guarded("write"), "{}")).isEqualTo(success("{}"));
  }

  @Test
  void aMaintenancePageIsNoRefusal() throws Exception {
    issuer.script = request -> request.reply(200, "<h1>Back soon</h1>");

    assertThat(leader.write(guarded("write"), "{}")).isInstanceOf(Outcome.NotApplied.class);
  }

  @ParameterizedTest
  @CsvSource({
    "s3, /a%7Eb*, /a~b%2A",
    "s3, /a%2fb%252F, /a/b%252F",
    "ssm, /?t=abc==, /?t=abc%3D%3D"
  })
  void awsSignsWhatATargetMeans(String service, String spelt, String canonical) throws IOException {
    putSecret("KEY", "an-aws-key");
    var signer =
        new AwsSigner(
            new ToolCredentials.Aws("eu-west-1", service, "KEY", "KEY", null),
            new Destination(true, "h", 443),
            new Secrets(directory, Map.of()).keyring("default"));
    Map<String, String> one;
    Map<String, String> other;
    do {
      one = signer.sign(new ToolRequest("GET", spelt, Map.of(), new byte[0])).headers();
      other = signer.sign(new ToolRequest("GET", canonical, Map.of(), new byte[0])).headers();
    } while (!Objects.equals(one.get("X-Amz-Date"), other.get("X-Amz-Date")));

    assertThat(one).isEqualTo(other);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void aTokensReplyMayBeginWithAByteOrderMark(Charset charset) throws Exception {
    issuer.script =
        request ->
            request.reply(200, "\uFEFF{\"access_token\":\"a-long-token\"}".getBytes(charset));

    assertThat(leader.read(guarded("read"), "{}")).isEqualTo(success("{}"));
    assertThat(server.seen.getFirst().headers())
        .containsEntry("Authorization", "Bearer a-long-token");
  }

  @Test
  void eachRoundOfAPollGetsThatOneMoreToken() throws Exception {
    issue("\"expires_in\":600");
    var statuses = List.of(401, 200, 401, 401, 401);
    server.script = request -> request.reply(statuses.get(server.seen.size() - 1), "{}");

    for (String outcome :
        List.of("NotApplied", "Succeeded", "NotApplied", "NotApplied", "Rejected")) {
      assertThat(leader.read(guarded("read"), "{}")).asString().startsWith(outcome);
    }
  }

  @Test
  void aPatientCallDoesNotDependOnAnImpatientOnesRequestForAToken() throws Exception {
    Json patient = guarded("write");
    issue("\"expires_in\":600");
    ScriptedTool.Script prompt = issuer.script;
    issuer.script =
        request -> {
          if (!request.equals(issuer.seen.getFirst())) {
            prompt.answer(request);
          }
        };
    leader.startRead(Json.parse(guarded("read").toString().replace("10m", "30s")), "{}");
    until(() -> !issuer.seen.isEmpty());

    assertThat(leader.write(patient, "{}")).isEqualTo(success("{}"));
  }

  @Test
  void aTokenServersReplyIsBounded() throws Exception {
    issue("\"scope\":\"" + "x".repeat(1 << 20) + '"');

    assertThat(leader.read(guarded("read"), "{}")).asString().contains("larger than 128 KiB");
  }
}
