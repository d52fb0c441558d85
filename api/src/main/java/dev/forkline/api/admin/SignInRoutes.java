package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.api.oidc.CodeFlow;
import dev.forkline.api.oidc.Issuer;
import dev.forkline.api.oidc.SignInException;
import dev.forkline.transport.config.OidcConfig;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lets the console and {@code forkline login} get a person's JWT. They need no token. */
public final class SignInRoutes {
  public static final int MAX_BODY_BYTES = 16 << 10;

  private static final Pattern CODE = Pattern.compile("[!-~][ -~]{0,8191}");
  private static final Pattern VERIFIER = Pattern.compile("[A-Za-z0-9._~-]{43,128}");

  private record Offer(@Nullable String issuer) {}

  private final Offer offer;
  private final @Nullable CodeFlow flow;

  public SignInRoutes(@Nullable Issuer issuer) {
    offer = new Offer(issuer == null ? null : issuer.url());
    flow = issuer == null ? null : new CodeFlow(issuer);
  }

  public CompletableFuture<ApiAnswer> offer() {
    return CompletableFuture.completedFuture(ApiAnswer.ok(offer));
  }

  public ApiAnswer begin(ApiRequest apiRequest) {
    URI redirect = redirect(apiRequest.body().only("redirect_uri"));
    try {
      return ApiAnswer.ok(flow().begin(redirect));
    } catch (SignInException e) {
      throw problem(e);
    }
  }

  public ApiAnswer finish(ApiRequest apiRequest) {
    RequestFields body = apiRequest.body().only("code", "verifier", "redirect_uri");
    try {
      return ApiAnswer.ok(
          Map.of(
              "token",
              flow()
                  .finish(
                      body.text("code", CODE), body.text("verifier", VERIFIER), redirect(body))));
    } catch (SignInException e) {
      throw problem(e);
    }
  }

  private CodeFlow flow() {
    if (flow == null) {
      throw new ProblemException(
          404, "This coordinator's config has no \"oidc\", so it takes only tokens.");
    }
    return flow;
  }

  /** The issuer decides which addresses are the client's. */
  private static URI redirect(RequestFields body) {
    try {
      var url = new URI(body.text("redirect_uri"));
      if (OidcConfig.isSecure(url) && url.getRawFragment() == null && url.getRawQuery() == null) {
        return url;
      }
    } catch (URISyntaxException e) {
      // Refused below.
    }
    throw body.wrong(
        "redirect_uri",
        "must be an https:// address, or one on loopback, with no query or fragment");
  }

  private static ProblemException problem(SignInException failure) {
    return new ProblemException(
        failure.isPassing() ? 503 : 400, String.valueOf(failure.getMessage()));
  }
}
