package dev.forkline.transport.config;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.tool.Destination;
import dev.forkline.transport.Address;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A coordinator's {@code oidc}: whose JWTs it takes, and where people sign in. With it, the audit
 * trail and approvals know persons, and not only tokens. It is off until an issuer is named. Name
 * one once several people share a cluster. See journal/sign-in-and-audit.md.
 *
 * @param issuer exactly as its JWTs spell it
 */
public record OidcConfig(
    String issuer, String audience, String clientId, String nameClaim, String groupsClaim) {
  private static final List<String> FIELDS =
      List.of("issuer", "audience", "client_id", "name_claim", "groups_claim");
  private static final int MAX_CHARS = 1_000;

  /** {@code mistake} takes a field's name, and what is wrong with it. */
  static OidcConfig read(JsonNode oidc, BiConsumer<String, String> mistake) {
    if (!oidc.isObject() || oidc.propertyStream().anyMatch(it -> !FIELDS.contains(it.getKey()))) {
      mistake.accept("oidc", "has only the fields " + String.join(", ", FIELDS));
    }
    var config =
        new OidcConfig(
            text(oidc, "issuer", "", mistake),
            text(oidc, "audience", "", mistake),
            text(oidc, "client_id", "", mistake),
            text(oidc, "name_claim", "email", mistake),
            text(oidc, "groups_claim", "groups", mistake));
    if (!config.issuer.isEmpty() && !isIssuer(config.issuer)) {
      mistake.accept(
          "oidc.issuer",
          "must be an https:// address with no user, query or fragment. Only loopback may use http://");
    }
    return config;
  }

  private static String text(
      JsonNode oidc, String name, String fallback, BiConsumer<String, String> mistake) {
    JsonNode value = oidc.path(name);
    String text = value.isMissingNode() ? fallback : value.isTextual() ? value.asText() : "";
    if (text.isBlank() || text.length() > MAX_CHARS) {
      mistake.accept(
          "oidc." + name,
          "must be text of 1 to %d characters. Put a number in quotes".formatted(MAX_CHARS));
    }
    return text;
  }

  private static boolean isIssuer(String text) {
    try {
      var url = new URI(text);
      return isSecure(url)
          && url.getRawUserInfo() == null
          && url.getRawQuery() == null
          && url.getRawFragment() == null;
    } catch (URISyntaxException e) {
      return false;
    }
  }

  /** Whether nobody on the way can read or change what this address answers. */
  public static boolean isSecure(URI url) {
    try {
      Destination to = Destination.of(url);
      return to.tls() || new Address(to.host(), to.port()).isLoopback();
    } catch (IllegalArgumentException notHttp) {
      return false;
    }
  }
}
