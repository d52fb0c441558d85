package dev.forkline.transport.certs;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;

/** A cluster's certificate authority, kept in a directory as {@code ca.pem} and {@code ca.key}. */
public final class CertificateAuthority {
  private static final Duration LIFE = Duration.ofDays(3_650);

  private final Path directory;
  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path directory) throws IOException {
    this.directory = directory;
    this.certificate = Pem.readCertificate(directory.resolve("ca.pem"));
    this.key = Pem.readKey(directory.resolve("ca.key"));
  }

  /** The directory's authority, which is made if the directory has none. */
  public static CertificateAuthority in(Path directory) throws IOException {
    Files.createDirectories(directory);
    if (Files.notExists(directory.resolve("ca.pem"))) {
      try {
        found(directory);
      } catch (GeneralSecurityException | OperatorCreationException e) {
        throw new IOException("cannot make a certificate authority", e);
      }
    }
    return new CertificateAuthority(directory);
  }

  /**
   * Writes {@code NODE.pem} and {@code NODE.key}, replacing any. They serve both ends of links, of
   * replication and of the API, on loopback and on the given host names and numbers.
   */
  public TlsFiles issue(String node, List<String> hosts) throws IOException {
    return write(
        node, Stream.concat(hosts.stream(), Stream.of("localhost", "127.0.0.1", "::1")).toList());
  }

  /** The same for a node that only dials. No client takes it for a server, even on loopback. */
  public TlsFiles issueToWorker(String node) throws IOException {
    return write(node, List.of());
  }

  private TlsFiles write(String node, List<String> hosts) throws IOException {
    if (!node.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}") || node.equalsIgnoreCase("ca")) {
      throw new IllegalArgumentException("\"" + node + "\" cannot be a node's name");
    }
    var files =
        new TlsFiles(
            directory.resolve("ca.pem"),
            directory.resolve(node + ".pem"),
            directory.resolve(node + ".key"));
    try {
      KeyPair pair = newKeys();
      var signed = sign(nodeDraft(node, hosts, pair.getPublic()), key);
      if (!signed.isSignatureValid(new JcaContentVerifierProviderBuilder().build(certificate))) {
        throw new IOException(
            "%s is not the key of the first certificate in %s. After a change of authority, use the new directory."
                .formatted(directory.resolve("ca.key"), files.ca()));
      }
      Pem.writeKey(files.key(), pair.getPrivate());
      Pem.writeCertificate(files.cert(), signed);
    } catch (GeneralSecurityException | OperatorCreationException | CertException e) {
      throw new IOException("cannot make a certificate for " + node, e);
    }
    return files;
  }

  private X509v3CertificateBuilder nodeDraft(String node, List<String> hosts, PublicKey owner)
      throws IOException, GeneralSecurityException {
    var names =
        hosts.stream().distinct().map(CertificateAuthority::hostName).toArray(GeneralName[]::new);
    KeyPurposeId[] purposes =
        hosts.isEmpty()
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var issuer =
        new JcaX509ExtensionUtils()
            .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo());
    var draft =
        draft(certificate.getSubject(), name(node), owner)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.authorityKeyIdentifier, false, issuer);
    return hosts.isEmpty()
        ? draft
        : draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
  }

  private static void found(Path directory)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair pair = newKeys();
    X500Name name = name("Forkline cluster CA");
    var draft =
        draft(name, name, pair.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    Pem.writeKey(directory.resolve("ca.key"), pair.getPrivate());
    Pem.writeCertificate(directory.resolve("ca.pem"), sign(draft, pair.getPrivate()));
  }

  private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, PublicKey owner)
      throws IOException, GeneralSecurityException {

    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(128, new SecureRandom()),
            Date.from(Instant.EPOCH), // A node that has lost its time must still get in.
            Date.from(Instant.now().plus(LIFE)),
            subject,
            owner)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(owner));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws OperatorCreationException {
    return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X500Name name(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
  }

  private static GeneralName hostName(String host) {
    boolean number = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(number ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }
}
