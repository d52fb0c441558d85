package dev.forkline.worker.secret;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
  private static final String VALUE = "s3cr/et \"é\" 0123456789";

  @TempDir Path directory;

  @Test
  void aNameReachesOnlyItsOwnNamespace() throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("pay")).resolve("key"), "\uFEFFfile\r\n");
    Files.writeString(directory.resolve("token"), "cluster");
    var secrets =
        new Secrets(directory, Map.of("FORKLINE_SECRET_ON_CALL__API_KEY", "env", "HOME", "/home"));

    assertThat(secrets.keyring("pay").get("key")).isEqualTo("file");
    assertThat(secrets.keyring("on-call").get("api_key")).isEqualTo("env");
    for (String namespace : List.of("on_call", "On-Call", "on", "on-call__api", "default")) {
      for (String name :
          List.of("api_key", "key", "call__api_key", "HOME", "../token", "../pay/key")) {
        assertThat(secrets.keyring(namespace).get(name)).as(namespace + " " + name).isNull();
      }
    }
  }

  @Test
  void aFileIsReadAsWindowsSavesItOrTheErrorSaysWhyNot() throws IOException {
    Path file = Files.createDirectory(directory.resolve("pay")).resolve("key");
    Keyring keyring = new Secrets(directory, Map.of()).keyring("pay");

    Files.writeString(file, "\uFEFFclé\r\n", UTF_16LE);
    assertThat(keyring.get("key")).isEqualTo("clé");

    for (Charset charset : List.of(UTF_16LE, ISO_8859_1)) {
      Files.writeString(file, "clé", charset);
      assertThatThrownBy(() -> keyring.get("key")).hasMessageContainingAll("secret key", "UTF-8");
    }
  }

  @Test
  void anEchoIsMaskedHoweverItIsSpelt() {
    Keyring keyring = used(VALUE);

    assertThat(
            scrub(
                keyring,
                "{\"a\":[\"x s3cr\\/et \\\"\\u00e9\\\" 0123456789\"],\"n\":9007199254740993}"))
        .isEqualTo("{\"a\":[\"x [secret]\" ],\"n\":9007199254740993}");
    assertThat(scrub(keyring, "no /?k=s3cr%2Fet%20%22%C3%A9%22%200123456789"))
        .isEqualTo("no /?k=[secret]");
    for (String user : List.of("a:", "ab:", "abc:")) {
      String basic = Base64.getEncoder().encodeToString((user + VALUE).getBytes(UTF_8));
      assertThat(keyring.scrub(basic)).matches(".{0,8}\\[secret].{0,4}");
    }
  }

  @Test
  void aReplyWithoutTheSecretIsLeftByteForByte() {
    String reply = "{\"z\":1.10,\"a\":\"line\\n\"}";

    assertThat(scrub(used(VALUE), reply)).isEqualTo(reply);
    assertThat(scrub(used("1"), reply)).isEqualTo(reply);
  }

  private static Keyring used(String value) {
    Keyring keyring =
        new Secrets(null, Map.of("FORKLINE_SECRET_DEFAULT__K", value)).keyring("default");
    keyring.get("k");
    return keyring;
  }

  private static String scrub(Keyring keyring, String body) {
    return new String(keyring.scrub(body.getBytes(UTF_8)), UTF_8);
  }
}
