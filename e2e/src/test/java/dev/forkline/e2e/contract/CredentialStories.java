package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Reply.ok;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.RawServer;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

/** OAuth tokens and AWS signatures, which only workers see. */
abstract class CredentialStories extends Story {
  private Tool issuer() {
    return tools
        .tool(fresh("issuer"))
        .answers(
            call ->
                ok(
                    "{access_token: 'token-%s', token_type: 'bearer', expires_in: 3600}",
                    call.number()));
  }

  private Tool guarded(String effect, Tool issuer, String more) throws IOException {
    return tool(
        "effect: '%s', oauth: {token_url: '%s', client_id: 'pager', client_secret: '%s', %s}",
        effect, issuer.url(), secret("open-sesame"), more);
  }

  @Test
  void aTokenIsFetchedOnceByEachWorkerAndIsASecret() throws IOException {
    Tool issuer = issuer();
    Tool echo =
        guarded("read", issuer, "params: {scope: 'logs read'}")
            .answers(call -> ok("'%s'", call.header("Authorization")));
    for (int i = 0; i < 5; i++) {
      assertAt(call(echo).ends("completed"), "/steps/0/output", "'Bearer [secret]'");
    }
    assertThat(issuer.calls()).hasSizeBetween(1, cluster.workers().size());
    assertThat(echo.calls().getFirst().header("Authorization")).isEqualTo("Bearer token-0");
    Call asked = issuer.calls().getFirst();
    assertThat(asked.body().split("&"))
        .containsExactlyInAnyOrder("grant_type=client_credentials", "scope=logs+read");
    assertThat(asked.header("Authorization"))
        .isEqualTo(
            "Basic " + Base64.getEncoder().encodeToString("pager:open-sesame".getBytes(UTF_8)));
  }

  @Test
  void aRevokedTokenIsReplacedForAReadAndSendsNoWriteTwice() throws IOException {
    Tool issuer = issuer();
    Tool read = guarded("read", issuer, "client_auth: 'form'");
    Tool write = guarded("write", issuer, "client_auth: 'form'").answers(Reply.status(401));
    call(read).ends("completed");
    assertThat(issuer.calls().getFirst().body()).contains("client_secret=open-sesame");

    read.answers(
        call -> call.header("Authorization").endsWith("-0") ? Reply.status(401) : ok("{}"));
    for (int i = 0; i < 5; i++) {
      call(read).ends("completed");
    }
    call(write).ends("failed");
    assertThat(write.calls()).hasSize(1);
    call(read.answers(Reply.status(401))).ends("failed");
  }

  @Test
  void aWriteWithoutATokenIsNotSentAndNotInDoubt() throws IOException {
    Tool issuer =
        issuer().answers(Reply.HANG_UP, Reply.status(503), ok("{access_token: 'at-last'}"));
    Tool write = guarded("write", issuer, "");
    call(write).ends("completed");
    assertThat(write.calls()).hasSize(1);

    Tool refusing = issuer().answers(new Reply(401, Map.of(), "invalid_client open-sesame"));
    Tool other = guarded("write", refusing, "");
    JsonNode state = call(other).ends("failed");
    assertThat(state.at("/steps/0/error").asText())
        .contains("no OAuth token: HTTP 401: invalid_client [secret]");
    assertThat(other.calls()).isEmpty();
  }

  @Test
  void anAwsRequestHasTheSignatureThatItsServiceWouldCompute()
      throws IOException, GeneralSecurityException {
    try (var server = new RawServer(_ -> RawServer.reply(200, "{}"))) {
      call(
              server,
              """
              effect: 'write', path: '/f/${{ "a b" }}', query: {z: 'é +', a: 1}, body: {k: 1},
              aws: {region: 'eu-west-1', service: 'lambda', access_key_id: '%s', secret_access_key: '%s', session_token: '%s'}
              """
                  .formatted(secret("EXAMPLEID"), secret("example-key"), secret("example-session")))
          .ends("completed");

      Map<String, String> headers =
          server
              .heads()
              .getFirst()
              .lines()
              .skip(1)
              .map(line -> line.split(": ", 2))
              .collect(Collectors.toMap(pair -> pair[0].toLowerCase(Locale.ROOT), pair -> pair[1]));
      String names = "content-type;host;x-amz-content-sha256;x-amz-date;x-amz-security-token";
      String canonical =
          String.join(
              "\n",
              "POST",
              "/f/a%2520b",
              "a=1&z=%C3%A9%20%2B",
              Stream.of(names.split(";"))
                  .map(name -> name + ":" + headers.get(name) + "\n")
                  .collect(Collectors.joining()),
              names,
              sha256("{\"k\":1}"));
      String time = headers.getOrDefault("x-amz-date", "");
      String scope = time.substring(0, 8) + "/eu-west-1/lambda/aws4_request";
      byte[] key = "AWS4example-key".getBytes(UTF_8);
      for (String part : scope.split("/")) {
        key = hmac(key, part);
      }
      byte[] signature =
          hmac(key, String.join("\n", "AWS4-HMAC-SHA256", time, scope, sha256(canonical)));
      assertThat(headers)
          .containsEntry("x-amz-security-token", "example-session")
          .containsEntry(
              "authorization",
              "AWS4-HMAC-SHA256 Credential=EXAMPLEID/%s, SignedHeaders=%s, Signature=%s"
                  .formatted(scope, names, HexFormat.of().formatHex(signature)));
    }
  }

  private static String sha256(String text) throws GeneralSecurityException {
    return HexFormat.of()
        .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
  }

  private static byte[] hmac(byte[] key, String text) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, "HmacSHA256"));
    return mac.doFinal(text.getBytes(UTF_8));
  }
}
