package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/** Publishes keys as an OpenID Connect issuer does, and signs whatever a test asks. */
final class FakeIssuer implements AutoCloseable {
  final ECKey key = newKey();
  final AtomicInteger asked = new AtomicInteger();
  volatile List<JWK> published = List.of(key);

  /** Put before the published keys, with its comma. */
  volatile String otherKey = "";

  volatile boolean down;
  volatile String tokenAnswer = "{}";
  volatile String lastTokenRequest = "";

  private final HttpServer server;

  FakeIssuer() {
    try {
      server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String metadata =
        """
        {"issuer": "%1$s", "jwks_uri": "%1$s/keys", "authorization_endpoint": "%1$s/auth",
         "token_endpoint": "%1$s/token", "scopes_supported": ["openid", "email", "groups", "phone"]}"""
            .formatted(url());
    server.createContext("/.well-known/openid-configuration", it -> answer(it, metadata));
    server.createContext(
        "/keys",
        it -> answer(it, new JWKSet(published).toString().replaceFirst("\\[", "[" + otherKey)));
    server.createContext(
        "/token",
        it -> {
          lastTokenRequest = new String(it.getRequestBody().readAllBytes(), UTF_8);
          answer(it, tokenAnswer);
        });
    server.start();
  }

  private void answer(HttpExchange exchange, String json) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(down ? 503 : 200, 0);
      exchange.getResponseBody().write(json.getBytes(UTF_8));
    }
    asked.incrementAndGet();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  String config() {
    return "oidc: {issuer: '%s', audience: forkline, client_id: console}".formatted(url());
  }

  /** Valid for a day. */
  JWTClaimsSet.Builder claims(String email, String... groups) {
    return new JWTClaimsSet.Builder()
        .issuer(url())
        .audience("forkline")
        .claim("exp", Instant.now().getEpochSecond() + 86_400)
        .claim("email", email)
        .claim("groups", List.of(groups));
  }

  String jwt(String email, String... groups) {
    return sign(claims(email, groups), key);
  }

  static String sign(JWTClaimsSet.Builder claims, ECKey key) {
    var jwt =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(),
            claims.build());
    try {
      jwt.sign(new ECDSASigner(key));
    } catch (JOSEException e) {
      throw new AssertionError(e);
    }
    return jwt.serialize();
  }

  static ECKey newKey() {
    try {
      return new ECKeyGenerator(Curve.P_256).keyID(UUID.randomUUID().toString()).generate();
    } catch (JOSEException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
