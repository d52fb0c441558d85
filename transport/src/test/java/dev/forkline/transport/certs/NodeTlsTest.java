package dev.forkline.transport.certs;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTlsTest {
  @TempDir Path directory;
  private CertificateAuthority authority;
  private TlsFiles files;
  private Reloading<NodeTls> tls;
  private NodeTls first;

  @BeforeEach
  void start() throws IOException {
    authority = CertificateAuthority.in(directory.resolve("certs"));
    files = new TlsFiles(in("ca.crt"), in("tls.crt"), in("tls.key"));
    install(authority.issue("first", List.of()));
    tls = NodeTls.following(files);
    first = tls.get();
  }

  @Test
  void aRenewalIsTakenOnceItsKeyHasComeToo() throws IOException {
    TlsFiles renewed = authority.issue("renewed", List.of());

    Files.copy(renewed.cert(), files.cert(), REPLACE_EXISTING);
    assertKept("tls.key is not the key of the first certificate in");

    Files.copy(renewed.key(), files.key(), REPLACE_EXISTING);
    assertTaken();
  }

  @Test
  void aNewAuthorityIsTakenOnlyWithACertificateThatItAccepts() throws IOException {
    TlsFiles other = CertificateAuthority.in(in("other")).issue("c0", List.of());

    Files.copy(other.ca(), files.ca(), REPLACE_EXISTING);
    assertKept("ca.crt does not accept");

    install(other);
    assertTaken();
  }

  @Test
  void brokenFilesAreNamed() throws IOException {
    for (Path file : List.of(files.ca(), files.cert(), files.key())) {
      String whole = Files.readString(file);
      for (String broken : List.of("", "garbage", whole + whole.substring(0, 90))) {
        Files.writeString(file, broken);
        assertKept(file.toString());
      }
      Files.delete(file);
      assertKept(file + " cannot be read");
      Files.writeString(file, whole);
    }
  }

  @Test
  void aCertificateOutsideItsTimeIsNotTaken() throws Exception {
    issueRsa(Duration.ofDays(-2));
    assertKept("tls.crt has expired or is not valid yet");

    issueRsa(Duration.ofDays(1));
    assertKept("tls.crt has expired or is not valid yet");
  }

  @Test
  void aPoolsWorkerTakesANewAuthorityUnlessItHasExpired() throws Exception {
    Path ca = Files.copy(files.ca(), in("pool-ca.crt"));
    Reloading<SslContext> trust = Authorities.dialBy(ca);
    SslContext before = trust.get();

    issueRsa(Duration.ofDays(-2));
    Files.copy(files.cert(), ca, REPLACE_EXISTING);
    trust.look();
    assertThat(trust.get()).isSameAs(before);
    assertThat(trust.trouble()).contains("pool-ca.crt has no certificate that is valid now");

    Files.copy(CertificateAuthority.in(in("next")).issueToWorker("w").ca(), ca, REPLACE_EXISTING);
    trust.look();
    assertThat(trust.get()).isNotSameAs(before);
  }

  @Test
  void aWorkersCertificateDoesNotReplaceAServers() throws IOException {
    install(authority.issueToWorker("w0"));

    assertKept("ca.crt does not accept");
  }

  @Test
  void aWorkerWhoseCertificateIsFromAnAuthorityForClientsIsRenewed() throws IOException {
    var clients = CertificateAuthority.in(in("clients"));
    TlsFiles own = clients.issueToWorker("w0");
    tls = NodeTls.following(new TlsFiles(files.ca(), own.cert(), own.key()));
    first = tls.get();

    var _ = clients.issueToWorker("w0");

    assertTaken();
  }

  /** As cert-manager issues by default. */
  @Test
  void anRsaKeyInItsOlderFormIsTaken() throws Exception {
    Instant end = issueRsa(Duration.ofHours(-1));

    assertThat(files.key()).content().contains("BEGIN RSA PRIVATE KEY");
    assertTaken();
    assertThat(tls.get().expiry().getEpochSecond()).isEqualTo(end.getEpochSecond());
  }

  @Test
  void filesThatWerePastedOnWindowsAreTaken() throws IOException {
    for (Path file : List.of(files.ca(), files.cert(), files.key())) {
      Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n  "));
    }

    assertTaken();
  }

  @Test
  void aStartRefusesAKeyOfAnotherCertificate() throws IOException {
    var mixed = new TlsFiles(files.ca(), files.cert(), authority.issue("x", List.of()).key());

    assertThatThrownBy(() -> NodeTls.following(mixed)).hasMessageContaining("x.key is not the key");
  }

  private void assertKept(String why) {
    tls.look();
    assertThat(tls.get()).isSameAs(first);
    assertThat(tls.trouble()).contains(why);
  }

  private void assertTaken() {
    tls.look();
    assertThat(tls.trouble()).isNull();
    assertThat(tls.get()).isNotSameAs(first);
  }

  /** Returns its end, a day after its start. */
  private Instant issueRsa(Duration startsIn) throws Exception {
    KeyPair pair = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    Instant start = Instant.now().plus(startsIn);
    Instant end = start.plus(Duration.ofDays(1));
    var draft =
        new JcaX509v3CertificateBuilder(
            Pem.readCertificate(files.ca()).getSubject(),
            BigInteger.TWO,
            Date.from(start),
            Date.from(end),
            new X500Name("CN=rsa"),
            pair.getPublic());
    var signer = new JcaContentSignerBuilder("SHA256withECDSA");
    Pem.writeCertificate(files.cert(), draft.build(signer.build(Pem.readKey(in("certs/ca.key")))));
    try (var out = new JcaPEMWriter(Files.newBufferedWriter(files.key()))) {
      out.writeObject(pair.getPrivate());
    }
    return end;
  }

  private void install(TlsFiles from) throws IOException {
    Files.copy(from.ca(), files.ca(), REPLACE_EXISTING);
    Files.copy(from.cert(), files.cert(), REPLACE_EXISTING);
    Files.copy(from.key(), files.key(), REPLACE_EXISTING);
  }

  private Path in(String name) {
    return directory.resolve(name);
  }
}
