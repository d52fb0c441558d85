package dev.forkline.transport.certs;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
  @Test
  void aKeyOfAnotherAuthorityReplacesNoCertificate(@TempDir Path old, @TempDir Path next)
      throws IOException {
    TlsFiles files = CertificateAuthority.in(old).issue("c1", List.of());
    String before = Files.readString(files.key());
    Files.copy(
        CertificateAuthority.in(next).issue("c1", List.of()).ca(), files.ca(), REPLACE_EXISTING);

    assertThatIOException()
        .isThrownBy(() -> CertificateAuthority.in(old).issue("c1", List.of()))
        .withMessageContaining("ca.key");

    assertThat(files.key()).hasContent(before);
  }

  @Test
  void aMachineThatHasLostItsTimeAcceptsTheCertificates(@TempDir Path directory)
      throws IOException {
    TlsFiles files = CertificateAuthority.in(directory).issue("c1", List.of());

    for (Path file : List.of(files.ca(), files.cert())) {
      assertThat(Pem.readCertificate(file).getNotBefore().toInstant()).isEqualTo(Instant.EPOCH);
    }
  }
}
