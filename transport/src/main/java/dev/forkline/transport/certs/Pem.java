package dev.forkline.transport.certs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.spec.PKCS8EncodedKeySpec;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** Certificates and PKCS #8 keys in files. */
final class Pem {
  private Pem() {}

  static X509CertificateHolder readCertificate(Path file) throws IOException {
    return new X509CertificateHolder(read(file));
  }

  static PrivateKey readKey(Path file) throws IOException {
    try {
      return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(read(file)));
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is not a key that `forkline certs` made", e);
    }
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

  private static byte[] read(Path file) throws IOException {
    try (var reader = new PemReader(Files.newBufferedReader(file))) {
      PemObject object = reader.readPemObject();
      if (object == null) {
        throw new IOException(file + " is not a PEM file");
      }
      return object.getContent();
    }
  }

  private static void write(Path file, PemObject object) throws IOException {
    try (var writer = new PemWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(object);
    }
  }
}
