package dev.forkline.transport.certs;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.StringReader;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMException;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Certificates and keys in files. */
final class Pem {
  private Pem() {}

  static X509CertificateHolder readCertificate(Path file) throws IOException {
    return holders(file, Files.readString(file)).getFirst();
  }

  static PrivateKey readKey(Path file) throws IOException {
    return key(file, Files.readString(file));
  }

  /** Those in a file's text, in order: at least one. */
  static List<X509Certificate> certificates(Path file, String text) throws IOException {
    var certificates = new ArrayList<X509Certificate>();
    for (X509CertificateHolder holder : holders(file, text)) {
      try {
        certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
      } catch (CertificateException e) {
        throw new IOException(file + " has a damaged certificate", e);
      }
    }
    return certificates;
  }

  /** The first in a file's text, as PKCS #8 or in OpenSSL's older forms. */
  static PrivateKey key(Path file, String text) throws IOException {
    for (Object part : parts(file, text)) {
      if ((part instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : part)
          instanceof PrivateKeyInfo key) {
        try {
          return new JcaPEMKeyConverter().getPrivateKey(key);
        } catch (PEMException e) {
          throw new IOException(file + " has a key of a kind that Java cannot use", e);
        }
      }
    }
    throw new IOException(file + " has no PEM private key without a password");
  }

  static void writeCertificate(Path file, X509CertificateHolder certificate) throws IOException {
    write(file, new PemObject("CERTIFICATE", certificate.getEncoded()));
  }

  /** Only its owner can read the file, from the moment that it exists. */
  static void writeKey(Path file, PrivateKey key) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    write(file, new PemObject("PRIVATE KEY", key.getEncoded()));
  }

  private static List<X509CertificateHolder> holders(Path file, String text) throws IOException {
    var holders =
        Lists.newArrayList(Iterables.filter(parts(file, text), X509CertificateHolder.class));
    if (holders.isEmpty()) {
      throw new IOException(file + " has no PEM certificate");
    }
    return holders;
  }

  private static List<Object> parts(Path file, String text) throws IOException {
    var parts = new ArrayList<>();
    String plain = text.replace("\uFEFF", "").lines().map(String::strip).collect(joining("\n"));
    try (var parser = new PEMParser(new StringReader(plain))) {
      for (Object part = parser.readObject(); part != null; part = parser.readObject()) {
        parts.add(part);
      }
    } catch (IOException | RuntimeException e) {
      throw new IOException(file + " is damaged or cut short", e);
    }
    return parts;
  }

  private static void write(Path file, PemObject object) throws IOException {
    try (var writer = new PemWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(object);
    }
    // A node cannot start without its files, and nothing can make a lost authority's key again.
    for (Path each : List.of(file, file.toAbsolutePath().resolveSibling("."))) {
      try (var channel = FileChannel.open(each)) {
        channel.force(true);
      }
    }
  }
}
