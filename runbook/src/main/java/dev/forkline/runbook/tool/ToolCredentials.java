package dev.forkline.runbook.tool;

import java.net.URI;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a worker proves to a tool who calls. These hold the names of secrets, never their values. */
public sealed interface ToolCredentials {
  /**
   * OAuth 2's client credentials grant.
   *
   * @param parameters further ones for the token request, such as {@code scope}
   * @param inForm whether the client's id and secret go in the form, and not in Basic auth
   */
  record OAuth(
      URI tokenUrl,
      Tool.@Nullable Tls tls,
      String clientId,
      String clientSecret,
      Map<String, String> parameters,
      boolean inForm)
      implements ToolCredentials {}

  /** AWS Signature Version 4. */
  record Aws(
      String region,
      String service,
      String accessKeyId,
      String secretAccessKey,
      @Nullable String sessionToken)
      implements ToolCredentials {}
}
