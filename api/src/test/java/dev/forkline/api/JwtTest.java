package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.forkline.api.oidc.Issuer;
import dev.forkline.api.oidc.PresentedJwt;
import dev.forkline.api.oidc.SignInException;
import dev.forkline.transport.config.OidcConfig;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which JWTs are bearer tokens, and how one is got. */
class JwtTest {
  private static final Rig RIG = Rig.shared();
  private static final FakeIssuer ISSUER = RIG.issuer;
  private static final String ANA = "ana@example.com";

  @BeforeAll
  static void grant() {
    RIG.root.put("/v1/grants/staff", "{'role': 'read'}").expect(201);
    RIG.person(RIG.root, ANA, "staff").get("/v1/whoami").expect(200);
  }

  @Test
  void aPersonsNameIsNeverATokens() {
    assertThat(whoAmI(ISSUER.jwt(ANA, "staff")).expect(200).get("name").asText()).isEqualTo(ANA);
    JsonNode root =
        whoAmI(signed(it -> it.claim("email", "root").claim("groups", "staff"))).expect(200);

    assertThat(root.get("name").asText()).isEqualTo("oidc:root");
    assertThat(root.get("role").asText()).isEqualTo("read");
  }

  @Test
  void wrongClaimsGet401() {
    long now = Instant.now().getEpochSecond();
    List<UnaryOperator<JWTClaimsSet.Builder>> flaws =
        List.of(
            it -> it.issuer(ISSUER.url() + "/"),
            it -> it.issuer(null),
            it -> it.audience("console"),
            it -> it.claim("aud", null),
            it -> it.claim("exp", null),
            it -> it.claim("exp", now - 61),
            it -> it.claim("exp", "tomorrow"),
            it -> it.claim("nbf", now + 3600),
            it -> it.claim("email", null),
            it -> it.claim("email", " "),
            it -> it.claim("email", 7),
            it -> it.claim("email", "a\nb@example.com"),
            it -> it.claim("email", "a".repeat(257)),
            it -> it.claim("email_verified", false),
            it -> it.claim("email_verified", "false"));

    assertThat(flaws).map(flaw -> whoAmI(signed(flaw)).status()).containsOnly(401);
    whoAmI(signed(it -> it.audience(List.of("other", "forkline")).claim("email_verified", true)))
        .expect(200);
  }

  /** In milliseconds, none of these fits a long. */
  @ParameterizedTest
  @CsvSource({
    "exp, -9.3e15, 401",
    "exp, -1e300, 401",
    "exp, 9.3e15, 200",
    "exp, 1e300, 200",
    "nbf, 9.3e15, 401",
    "nbf, 1e300, 401",
    "nbf, -9.3e15, 200",
    "iat, 9.3e15, 200",
    "iat, -9.3e15, 200"
  })
  void aTimeThatIsAgesAwayStaysOnItsSideOfNow(String claim, double seconds, int status) {
    whoAmI(signed(it -> it.claim(claim, seconds))).expect(status);
    whoAmI(signed(it -> it.claim(claim, (long) seconds))).expect(status);
  }

  @Test
  void wrongSignaturesGet401() throws JOSEException {
    JWTClaimsSet claims = ISSUER.claims(ANA, "staff").build();
    ECKey twin = new ECKey.Builder(FakeIssuer.newKey()).keyID(ISSUER.key.getKeyID()).build();
    var keyedByThePublicKey = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
    keyedByThePublicKey.sign(
        new MACSigner(ISSUER.key.toPublicJWK().toJSONString().getBytes(UTF_8)));

    assertThat(
            List.of(
                FakeIssuer.sign(ISSUER.claims(ANA, "staff"), twin),
                FakeIssuer.sign(ISSUER.claims(ANA, "staff"), FakeIssuer.newKey()),
                new PlainJWT(claims).serialize(),
                keyedByThePublicKey.serialize(),
                "..",
                "a.b.c",
                "e30.e30.e30",
                "bnVsbA.bnVsbA.AA",
                "a.b.c.d.e"))
        .map(jwt -> whoAmI(jwt).status())
        .containsOnly(401);
  }

  @ParameterizedTest
  @CsvSource({"EdDSA, Ed25519", "Ed25519, Ed25519", "EdDSA, Ed448"})
  void aPublishedEdwardsKeySigns(String algorithm, String curve) throws GeneralSecurityException {
    var keys = KeyPairGenerator.getInstance(curve);
    KeyPair pair = keys.generateKeyPair();
    byte[] x509 = pair.getPublic().getEncoded();
    Base64URL x = Base64URL.encode(Arrays.copyOfRange(x509, 12, x509.length));
    try (var own = new FakeIssuer()) {
      own.published = List.of(own.key, new OctetKeyPair.Builder(Curve.parse(curve), x).build());
      var unsigned =
          new SignedJWT(new JWSHeader(JWSAlgorithm.parse(algorithm)), own.claims(ANA).build());
      try (Issuer issuer = follow(own)) {
        Rig.until(() -> isTaken(new PresentedJwt(issuer, own.jwt(ANA))));

        assertThat(isTaken(new PresentedJwt(issuer, signedBy(pair, unsigned)))).isTrue();
        assertThat(isTaken(new PresentedJwt(issuer, signedBy(keys.generateKeyPair(), unsigned))))
            .isFalse();
      }
    }
  }

  private static String signedBy(KeyPair pair, SignedJWT jwt) throws GeneralSecurityException {
    var signature = Signature.getInstance("EdDSA");
    signature.initSign(pair.getPrivate());
    signature.update(jwt.getSigningInput());
    return new String(jwt.getSigningInput(), UTF_8) + "." + Base64URL.encode(signature.sign());
  }

  @Test
  void aJwtThatExpiresDuringARequestIsRefusedAtTheNextLook() throws SignInException {
    try (var own = new FakeIssuer();
        Issuer issuer = follow(own)) {
      var jwt = new PresentedJwt(issuer, own.jwt(ANA));
      Rig.until(() -> isTaken(jwt));
      long expires = jwt.person(System.currentTimeMillis()).expiresAt();

      assertThat(jwt.person(expires - 1).name()).isEqualTo(ANA);
      assertThatThrownBy(() -> jwt.person(expires + 60_000)).hasMessageContaining("expired");
    }
  }

  @Test
  void keysFollowTheIssuerAndOutlastItsOutage() {
    try (var own = new FakeIssuer()) {
      own.down = true;
      try (Issuer issuer = follow(own)) {
        ECKey next = FakeIssuer.newKey();
        var old = new PresentedJwt(issuer, own.jwt(ANA));
        var fresh = new PresentedJwt(issuer, FakeIssuer.sign(own.claims(ANA), next));
        assertThatThrownBy(() -> old.person(0))
            .isInstanceOfSatisfying(SignInException.class, e -> assertThat(e.isPassing()).isTrue());

        own.down = false;
        Rig.until(() -> isTaken(old));

        own.down = true;
        int asked = own.asked.get();
        Rig.until(() -> !isTaken(fresh) && own.asked.get() >= asked + 2);
        assertThat(isTaken(old)).isTrue();

        own.published = List.of(next);
        own.down = false;
        Rig.until(() -> isTaken(fresh));
        assertThat(isTaken(old)).isFalse();
      }
    }
  }

  @Test
  void aKeyThatCannotBeReadKeepsNoWithdrawnKeyAlive() {
    try (var own = new FakeIssuer();
        Issuer issuer = follow(own)) {
      ECKey next = FakeIssuer.newKey();
      var old = new PresentedJwt(issuer, own.jwt(ANA));
      var fresh = new PresentedJwt(issuer, FakeIssuer.sign(own.claims(ANA), next));
      Rig.until(() -> isTaken(old));

      own.otherKey = FakeIssuer.newKey().toPublicJWK().toString().replace("P-256", "BP-256") + ",";
      own.published = List.of(next);

      Rig.until(() -> isTaken(fresh));
      assertThat(isTaken(old)).isFalse();
    }
  }

  @Test
  void aCodeIsExchangedForTheJwtThatNamesTheAudience() {
    Client anyone = RIG.root.with(null).under("/v1/sign-in");
    assertThat(anyone.get("").expect(200).get("issuer").asText()).isEqualTo(ISSUER.url());
    JsonNode begun =
        anyone.post("", "{'redirect_uri': 'https://forkline.example.com/'}").expect(200);
    String verifier = begun.get("verifier").asText();
    assertThat(begun.get("url").asText())
        .startsWith(ISSUER.url() + "/auth?")
        .contains(
            "code_challenge_method=S256",
            "scope=openid+email+groups&",
            "state=" + begun.get("state").asText())
        .doesNotContain(verifier);

    String access = ISSUER.jwt(ANA, "staff");
    ISSUER.tokenAnswer =
        "{\"token_type\": \"Bearer\", \"access_token\": \"%s\", \"id_token\": \"%s\"}"
            .formatted(access, signed(it -> it.audience("console")));
    String finish =
        "{'code': 'a&b', 'verifier': '%s', 'redirect_uri': 'https://forkline.example.com/'}"
            .formatted(verifier);
    assertThat(anyone.post("/token", finish).expect(200).get("token").asText()).isEqualTo(access);
    assertThat(ISSUER.lastTokenRequest)
        .contains("code=a%26b", "code_verifier=" + verifier, "client_id=console");

    ISSUER.tokenAnswer = "not JSON";
    anyone.post("/token", finish).expect(503);
    anyone.post("/token", finish.replace(verifier, "short")).expect(400);
    anyone.post("", "{'redirect_uri': 'http://forkline.example.com/'}").expect(400);
    anyone.post("", "{'redirect_uri': '%s'}".formatted("x".repeat(20_000))).expect(413);
  }

  private static Issuer follow(FakeIssuer issuer) {
    return Issuer.follow(new OidcConfig(issuer.url(), "forkline", "console", "email", "groups"));
  }

  private static boolean isTaken(PresentedJwt jwt) {
    try {
      return jwt.person(System.currentTimeMillis()).name().equals(ANA);
    } catch (SignInException e) {
      return false;
    }
  }

  private static String signed(UnaryOperator<JWTClaimsSet.Builder> change) {
    return FakeIssuer.sign(change.apply(ISSUER.claims(ANA, "staff")), ISSUER.key);
  }

  private static Client.Response whoAmI(String jwt) {
    return RIG.root.with(jwt).get("/v1/whoami");
  }
}
