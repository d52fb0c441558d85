package dev.forkline.worker.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.runbook.tool.Destination;
import dev.forkline.runbook.tool.ToolCredentials;
import dev.forkline.worker.secret.Keyring;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Stream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Signs with AWS's own signer, and with no credentials but the namespace's secrets. */
public final class AwsSigner implements Signer {
  private static final AwsV4HttpSigner V4 = AwsV4HttpSigner.create();

  private final ToolCredentials.Aws aws;
  private final Destination destination;
  private final AwsCredentialsIdentity identity;

  /**
   * @throws IOException if this worker lacks a secret
   */
  public AwsSigner(ToolCredentials.Aws aws, Destination destination, Keyring keyring)
      throws IOException {
    this.aws = aws;
    this.destination = destination;
    String id = keyring.require(aws.accessKeyId());
    String key = keyring.require(aws.secretAccessKey());
    identity =
        aws.sessionToken() == null
            ? AwsCredentialsIdentity.create(id, key)
            : AwsSessionCredentialsIdentity.create(id, key, keyring.require(aws.sessionToken()));
  }

  @Override
  public ToolRequest sign(ToolRequest request) {
    boolean s3 = aws.service().equals("s3"); // Its paths are keys, and are not normalised.
    var unsigned =
        SdkHttpRequest.builder()
            .uri(URI.create("http://any" + canonical(request.target(), s3)))
            .protocol(destination.tls() ? "https" : "http")
            .host(destination.authorityHost())
            .port(destination.port())
            .method(SdkHttpMethod.fromValue(request.method()));
    request
        .headers()
        .forEach(
            (name, value) -> {
              // The others are left out, since a proxy may change one such as traceparent.
              if (name.toLowerCase(Locale.ROOT).matches("content-(type|md5)|x-amz-.*")) {
                unsigned.putHeader(name, value);
              }
            });

    SdkHttpRequest signed =
        V4.sign(
                to ->
                    to.identity(identity)
                        .request(unsigned.build())
                        .payload(ContentStreamProvider.fromByteArrayUnsafe(request.body()))
                        .putProperty(AwsV4HttpSigner.REGION_NAME, aws.region())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, aws.service())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, !s3)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, !s3))
            .request();
    var headers = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    headers.putAll(request.headers());
    signed.forEachHeader((name, values) -> headers.put(name, values.getFirst()));
    return new ToolRequest(request.method(), request.target(), headers, request.body());
  }

  /**
   * The target as the service reads it. To S3, an encoded slash is a slash. The SDK would cut a
   * value at its second "=".
   */
  private static String canonical(String target, boolean s3) {
    String[] parts = target.split("\\?", 2);
    String path =
        s3
            ? Stream.of(parts[0].split("/", -1))
                .map(
                    each ->
                        SdkHttpUtils.urlEncode(URLDecoder.decode(each.replace("+", "%2B"), UTF_8)))
                .collect(joining("/"))
                .replace("%2F", "/")
            : parts[0];
    return parts.length == 1
        ? path
        : Stream.of(parts[1].split("&"))
            .map(
                pair ->
                    pair.substring(0, pair.indexOf('=') + 1)
                        + pair.substring(pair.indexOf('=') + 1).replace("=", "%3D"))
            .collect(joining("&", path + "?", ""));
  }
}
