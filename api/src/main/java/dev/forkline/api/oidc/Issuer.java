package dev.forkline.api.oidc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.oauth2.sdk.as.AuthorizationServerMetadata;
import dev.forkline.transport.config.OidcConfig;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of what the issuer publishes. A thread of its own renews it, so no request waits
 * for the issuer, and the last copy serves for as long as that is down.
 */
public final class Issuer implements AutoCloseable {
  static final int TIMEOUT_MILLIS = 4_000;

  private static final long RENEW_MILLIS = 30_000;

  /** Between two fetches, however many JWTs name unknown keys. */
  private static final long PAUSE_MILLIS = 1_000;

  private static final int MAX_DOCUMENT_BYTES = 1 << 20;
  private static final Logger LOG = LoggerFactory.getLogger(Issuer.class);

  record Published(AuthorizationServerMetadata metadata, JWKSet keys) {}

  final OidcConfig config;
  private final Semaphore wanted = new Semaphore(0);
  private final Thread renewer = Thread.ofPlatform().daemon().name("oidc").unstarted(this::renew);
  private volatile @Nullable Published published;

  /** Why the last fetch failed; null if it did not. */
  private @Nullable String trouble;

  private Issuer(OidcConfig config) {
    this.config = config;
  }

  /** Returns at once. */
  public static Issuer follow(OidcConfig config) {
    var issuer = new Issuer(config);
    issuer.renewer.start();
    return issuer;
  }

  public String url() {
    return config.issuer();
  }

  Published published() throws SignInException {
    Published known = published;
    if (known == null) {
      renewSoon();
      throw SignInException.unavailable(
          "This node has not yet reached %s, and its log says why. Ask again.".formatted(url()));
    }
    return known;
  }

  void renewSoon() {
    if (wanted.availablePermits() == 0) {
      wanted.release();
    }
  }

  private void renew() {
    try {
      while (true) {
        wanted.drainPermits();
        renewOnce();
        Thread.sleep(PAUSE_MILLIS);
        var _ = wanted.tryAcquire(RENEW_MILLIS, MILLISECONDS);
      }
    } catch (InterruptedException closed) {
      // The node is stopping.
    }
  }

  private void renewOnce() {
    String before = trouble;
    try {
      published = fetch();
      trouble = null;
    } catch (IOException
        | ParseException
        | com.nimbusds.oauth2.sdk.ParseException
        | RuntimeException e) {
      trouble = e.toString();
    }
    if (trouble != null && !Objects.equals(trouble, before)) {
      LOG.warn(
          "The keys of {} cannot be fetched, so those that are known stay: {}", url(), trouble);
    } else if (trouble == null && before != null) {
      LOG.info("The keys of {} can be fetched again.", url());
    }
  }

  private Published fetch()
      throws IOException, ParseException, com.nimbusds.oauth2.sdk.ParseException {
    URI discovery = URI.create(url().replaceFirst("/$", "") + "/.well-known/openid-configuration");
    var metadata = AuthorizationServerMetadata.parse(get(discovery));
    if (!metadata.getIssuer().getValue().equals(url())) {
      throw new IOException(
          "it calls itself " + metadata.getIssuer() + ", so oidc.issuer must too");
    }
    return new Published(metadata, readableKeys(get(metadata.getJWKSetURI())));
  }

  /** Were one key to fail the whole set, withdrawn keys would stay, as in an outage. */
  private static JWKSet readableKeys(String json) throws ParseException {
    var published = JSONObjectUtils.getJSONObjectArray(JSONObjectUtils.parse(json), "keys");
    if (published == null) {
      throw new ParseException("it lists no \"keys\"", 0);
    }
    var keys = new ArrayList<JWK>();
    for (var key : published) {
      try {
        keys.add(JWK.parse(key));
      } catch (ParseException | RuntimeException e) {
        LOG.debug("A key of the issuer is left out: {}", e.toString());
      }
    }
    return new JWKSet(keys);
  }

  private static String get(@Nullable URI url) throws IOException {
    if (url == null || !OidcConfig.isSecure(url)) {
      throw new IOException("it names no https address for its keys");
    }
    return new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_DOCUMENT_BYTES)
        .retrieveResource(url.toURL())
        .getContent();
  }

  @Override
  public void close() {
    renewer.interrupt();
  }
}
