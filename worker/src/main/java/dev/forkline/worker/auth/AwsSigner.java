package dev.forkline.worker.auth;

import dev.forkline.runbook.Credentials;
import dev.forkline.runbook.Destination;
import dev.forkline.runbook.tool.Request;
import dev.forkline.worker.secret.Keyring;
import java.io.IOException;
import java.net.URI;
import java.util.Locale;
import java.util.TreeMap;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;

/** Signs with AWS's own signer, and with no credentials but the namespace's secrets. */
public final class AwsSigner implements Signer {
  private static final AwsV4HttpSigner V4 = AwsV4HttpSigner.create();

  private final Credentials.Aws aws;
  private final Destination destination;
  private final AwsCredentialsIdentity identity;

  /**
   * @throws IOException if this worker lacks a secret
   */
  public AwsSigner(Credentials.Aws aws, Destination destination, Keyring keyring)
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
  public Request sign(Request request) {
    var unsigned =
        SdkHttpRequest.builder()
            .uri(URI.create("http://any" + request.target()))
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
    boolean s3 = aws.service().equals("s3"); // Its paths are keys, and are signed as they are.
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
    return new Request(request.method(), request.target(), headers, request.body());
  }
}
