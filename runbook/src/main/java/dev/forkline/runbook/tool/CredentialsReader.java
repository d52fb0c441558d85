package dev.forkline.runbook.tool;

import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.expression.Placeholders;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a tool's {@code oauth} or {@code aws}. */
final class CredentialsReader {
  private static final Pattern AWS_NAME = Pattern.compile("[a-z0-9-]+");
  private static final List<String> OUR_PARAMETERS =
      List.of("grant_type", "client_id", "client_secret");

  private CredentialsReader() {}

  static @Nullable ToolCredentials read(Field tool) {
    Field oauth = tool.get("oauth");
    Field aws = tool.get("aws");
    if (!oauth.present() && !aws.present()) {
      return null;
    }
    tool.get("headers").node().properties().stream()
        .filter(header -> header.getKey().equalsIgnoreCase("Authorization"))
        .forEach(header -> tool.get("headers").forbid("is set by oauth or aws", header.getKey()));
    if (!oauth.present()) {
      return aws(aws);
    }
    tool.forbid("cannot go with \"oauth\"", "aws");
    return oauth(oauth);
  }

  private static ToolCredentials oauth(Field oauth) {
    oauth.object(
        List.of("token_url", "client_id", "client_secret", "client_auth", "params", "tls"));
    URI url = AddressReader.url(oauth.required("token_url", "Say where tokens come from."));
    var parameters = new TreeMap<String, String>();
    oauth.get("params").members().forEach((name, value) -> parameters.put(name, literal(value)));
    oauth.get("params").forbid("is set by Forkline", OUR_PARAMETERS.toArray(String[]::new));
    return new ToolCredentials.OAuth(
        url,
        AddressReader.tls(oauth.get("tls"), url),
        literal(oauth.required("client_id", "Give the client's id.")),
        secret(oauth, "client_secret"),
        parameters,
        "form".equals(oauth.get("client_auth").oneOf(List.of("basic", "form"))));
  }

  private static ToolCredentials aws(Field aws) {
    aws.object(List.of("region", "service", "access_key_id", "secret_access_key", "session_token"));
    return new ToolCredentials.Aws(
        Objects.toString(
            aws.required("region", "Give one such as eu-west-1.").matching(AWS_NAME), ""),
        Objects.toString(aws.required("service", "Give one such as ssm.").matching(AWS_NAME), ""),
        secret(aws, "access_key_id"),
        secret(aws, "secret_access_key"),
        AddressReader.secretName(aws.get("session_token")));
  }

  private static String secret(Field parent, String key) {
    Field field = parent.required(key, "Name the secret that holds it.");
    return Objects.toString(AddressReader.secretName(field), "");
  }

  private static String literal(Field field) {
    String text = Objects.toString(field.text(), "");
    if (field.node().isTextual()) {
      field.expect(
          !text.isBlank() && !text.contains(Placeholders.OPEN),
          "plain text",
          "Write the value itself.");
    }
    return text;
  }
}
