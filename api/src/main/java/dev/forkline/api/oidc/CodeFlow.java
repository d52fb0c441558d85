package dev.forkline.api.oidc;

import static java.util.Objects.requireNonNullElse;

import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationRequest;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.as.AuthorizationServerMetadata;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import dev.forkline.transport.config.OidcConfig;
import java.io.IOException;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * OAuth's authorization code flow with PKCE, on behalf of the console and the command line. They
 * keep its state, so any coordinator can finish what another began.
 */
public final class CodeFlow {
  /** Anyone may ask for an exchange, and each is a request to the issuer. */
  private static final int EXCHANGES_AT_ONCE = 16;

  /** The browser goes to {@code url}, and must come back with the same {@code state}. */
  public record Begun(String url, String state, String verifier) {}

  private final Issuer issuer;
  private final OidcConfig config;
  private final Semaphore exchanges = new Semaphore(EXCHANGES_AT_ONCE);

  public CodeFlow(Issuer issuer) {
    this.issuer = issuer;
    config = issuer.config;
  }

  public Begun begin(URI redirect) throws SignInException {
    AuthorizationServerMetadata metadata = issuer.published().metadata();
    var state = new State();
    var verifier = new CodeVerifier();
    var request =
        new AuthorizationRequest.Builder(ResponseType.CODE, new ClientID(config.clientId()))
            .endpointURI(secure(metadata.getAuthorizationEndpointURI()))
            .redirectionURI(redirect)
            .scope(scope(metadata.getScopes()))
            .state(state)
            .codeChallenge(verifier, CodeChallengeMethod.S256);
    if (!takesIdTokens()) {
      request.customParameter("audience", config.audience());
    }
    return new Begun(request.build().toURI().toString(), state.getValue(), verifier.getValue());
  }

  /** Many issuers refuse a scope that they do not know. */
  private Scope scope(@Nullable Scope supported) {
    Scope known = requireNonNullElse(supported, new Scope("email", "profile"));
    var scope = new Scope("openid");
    Stream.of("email", "profile", "groups", config.groupsClaim())
        .filter(known::contains)
        .forEach(scope::add);
    return scope;
  }

  /** An ID token's audience is always the client. */
  private boolean takesIdTokens() {
    return config.audience().equals(config.clientId());
  }

  /**
   * Exchanges the code for the JWT that is meant for Forkline, which is not yet checked. It blocks.
   */
  public String finish(String code, String verifier, URI redirect) throws SignInException {
    var grant =
        new AuthorizationCodeGrant(
            new AuthorizationCode(code), redirect, new CodeVerifier(verifier));
    URI endpoint = secure(issuer.published().metadata().getTokenEndpointURI());
    TokenResponse response =
        send(
            new TokenRequest.Builder(endpoint, new ClientID(config.clientId()), grant)
                .build()
                .toHTTPRequest());
    if (!response.indicatesSuccess()) {
      ErrorObject error = response.toErrorResponse().getErrorObject();
      throw SignInException.refused(
          "%s has refused the sign-in: %s"
              .formatted(
                  issuer.url(),
                  Stream.of(
                          error.getCode(),
                          error.getDescription(),
                          "HTTP " + error.getHTTPStatusCode())
                      .filter(Objects::nonNull)
                      .collect(Collectors.joining(", "))));
    }
    OIDCTokens tokens = response.toSuccessResponse().getTokens().toOIDCTokens();
    String id = tokens.getIDTokenString();
    return id != null && (takesIdTokens() || namesAudience(tokens))
        ? id
        : tokens.getAccessToken().getValue();
  }

  /** An issuer can be set to add other audiences to an ID token. */
  private boolean namesAudience(OIDCTokens tokens) {
    try {
      return tokens.getIDToken().getJWTClaimsSet().getAudience().contains(config.audience());
    } catch (java.text.ParseException e) {
      return false;
    }
  }

  private TokenResponse send(HTTPRequest request) throws SignInException {
    request.setConnectTimeout(Issuer.TIMEOUT_MILLIS);
    request.setReadTimeout(Issuer.TIMEOUT_MILLIS);
    request.setFollowRedirects(false);
    if (!exchanges.tryAcquire()) {
      throw SignInException.unavailable("This node has too many sign-ins at once. Ask again.");
    }
    try {
      return OIDCTokenResponseParser.parse(request.send());
    } catch (IOException | ParseException e) {
      throw SignInException.unavailable(
          "%s gave no usable answer: %s".formatted(issuer.url(), e.getMessage()));
    } finally {
      exchanges.release();
    }
  }

  private URI secure(@Nullable URI endpoint) throws SignInException {
    if (endpoint == null || !OidcConfig.isSecure(endpoint)) {
      throw SignInException.refused(
          issuer.url() + " names no https address for signing in with a browser.");
    }
    return endpoint;
  }
}
