package dev.forkline.worker.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Doubles;
import com.nimbusds.oauth2.sdk.ClientCredentialsGrant;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.ClientSecretPost;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.token.BearerAccessToken;
import com.nimbusds.oauth2.sdk.util.JSONObjectUtils;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.call.MediaType;
import dev.forkline.runbook.call.Payload;
import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.runbook.tool.ToolCredentials;
import dev.forkline.worker.http.Codings;
import dev.forkline.worker.http.RequestEnding;
import dev.forkline.worker.http.RetryAfter;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;

/** One client's request for a token, and what the answer means. */
record TokenGrant(String namespace, ToolCredentials.OAuth client, String secret) {
  static final int MAX_REPLY_BYTES = 128 << 10;

  private static final long DEFAULT_LIFE_MILLIS = 300_000;

  /** Times are on the worker's clock. */
  record AccessToken(String value, long askedAt, long lifeMillis) {
    @Override
    public String toString() {
      return "a token";
    }
  }

  ToolRequest request() {
    var id = new ClientID(client.clientId());
    var builder =
        new TokenRequest.Builder(
            client.tokenUrl(),
            client.inForm()
                ? new ClientSecretPost(id, new Secret(secret))
                : new ClientSecretBasic(id, new Secret(secret)),
            new ClientCredentialsGrant());
    client.parameters().forEach(builder::customParameter);
    var post = builder.build().toHTTPRequest();
    var headers = new LinkedHashMap<String, String>();
    headers.put("Accept", "application/json");
    post.getHeaderMap().forEach((name, values) -> headers.put(name, values.getFirst()));
    return new ToolRequest(
        "POST", ToolRequest.targetOf(client.tokenUrl()), headers, post.getBody().getBytes(UTF_8));
  }

  /**
   * @throws NoTokenException if the ending brings none
   */
  AccessToken tokenIn(RequestEnding ending, long askedAt) {
    if (!(ending instanceof RequestEnding.Replied reply)) {
      throw new NoTokenException(ending.summary(), false, 0);
    }
    if (reply.tooLarge() && reply.isSuccess()) {
      throw new NoTokenException(
          "its reply is larger than " + (MAX_REPLY_BYTES >> 10) + " KiB", false, 0);
    }
    try {
      var type = MediaType.of(reply.header("Content-Type"));
      String body =
          new String(Payload.quotable(type, Codings.decoded(reply, MAX_REPLY_BYTES)), UTF_8);
      if (!reply.isSuccess()) {
        throw new NoTokenException(
            reply.summary() + ": " + body,
            !reply.isPassingTrouble(),
            RetryAfter.millis(reply::header));
      }
      var fields = JSONObjectUtils.parse(body);
      Double seconds = Doubles.tryParse(String.valueOf(fields.get("expires_in")));
      // Servers leave out the type, spell it in their own ways, and misshape the other fields.
      fields.values().removeIf(Objects::isNull);
      fields.keySet().retainAll(Set.of("access_token", "token_type"));
      if (fields
          .getOrDefault("token_type", "bearer")
          .toString()
          .toLowerCase(Locale.ROOT)
          .contains("bearer")) {
        fields.put("token_type", "Bearer");
      }
      BearerAccessToken token = BearerAccessToken.parse(fields);
      long life =
          seconds == null
              ? 0
              : (long) Math.min(seconds * 1000, (double) Limits.MAX_DURATION_MILLIS);
      return new AccessToken(token.getValue(), askedAt, life > 0 ? life : DEFAULT_LIFE_MILLIS);
    } catch (IOException | ParseException e) {
      // The parser's message is left out, since it may quote the token.
      throw new NoTokenException(
          reply.summary() + ", with no bearer token",
          !reply.isPassingTrouble() && !reply.isSuccess(),
          0);
    }
  }

  @Override
  public String toString() {
    return "a grant for " + client.clientId();
  }
}
