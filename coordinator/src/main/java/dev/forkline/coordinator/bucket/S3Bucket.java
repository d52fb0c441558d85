package dev.forkline.coordinator.bucket;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.NonRetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A prefix on any server that speaks S3, with the credentials that any AWS client would find. It
 * holds no thread and no connection of its own, so it needs no closing.
 */
public final class S3Bucket implements Bucket {
  private static final int PRECONDITION_FAILED = 412;

  /** A backup is hundreds of requests, and fails if any does. */
  private static final int ATTEMPTS = 8;

  private static final Duration SILENCE = Duration.ofSeconds(15);
  private static final Duration SMALL_CALL = Duration.ofSeconds(40);
  private static final int SLOWEST_BYTES_A_SECOND = 32 << 10;

  private final BucketAddress address;
  private final S3Client s3;

  /** With no {@code endpoint}, it is the one in the environment, or else AWS. */
  public S3Bucket(BucketAddress address, @Nullable String endpoint) throws IOException {
    this(address, endpoint, () -> true);
  }

  /** Every attempt fails at once unless it {@code isWanted}, so a silent server keeps no thread. */
  public S3Bucket(BucketAddress address, @Nullable String endpoint, BooleanSupplier isWanted)
      throws IOException {
    this.address = address;
    var guard =
        new ExecutionInterceptor() {
          @Override
          public void beforeTransmission(
              Context.BeforeTransmission request, ExecutionAttributes its) {
            if (!isWanted.getAsBoolean()) {
              throw NonRetryableException.create("this try has been given up");
            }
          }
        };
    s3 = call("be reached", () -> client(endpoint, guard));
  }

  private static S3Client client(@Nullable String endpoint, ExecutionInterceptor guard) {
    boolean elsewhere =
        endpoint != null
            || System.getenv("AWS_ENDPOINT_URL") != null
            || System.getenv("AWS_ENDPOINT_URL_S3") != null;
    var retries =
        AwsRetryStrategy.standardRetryStrategy().toBuilder()
            .maxAttempts(ATTEMPTS)
            .circuitBreakerEnabled(false)
            .build();
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder().socketTimeout(SILENCE))
            .region(region())
            .crossRegionAccessEnabled(!elsewhere)
            .forcePathStyle(elsewhere)
            // Many servers that are not AWS know neither trailing checksums nor aws-chunked.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(its -> its.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                its ->
                    its.retryStrategy(retries)
                        .apiCallTimeout(SMALL_CALL)
                        .addExecutionInterceptor(guard));
    return (endpoint == null ? builder : builder.endpointOverride(URI.create(endpoint))).build();
  }

  /** Other servers have no regions, and AWS redirects a request to the bucket's. */
  private static Region region() {
    try {
      return new DefaultAwsRegionProviderChain().getRegion();
    } catch (SdkClientException unset) {
      return Region.US_EAST_1;
    }
  }

  @Override
  public byte @Nullable [] get(String key) throws IOException {
    try {
      return call(
          "be read",
          () ->
              s3.getObjectAsBytes(
                      get ->
                          get.bucket(address.bucket())
                              .key(address.prefix() + key)
                              .overrideConfiguration(
                                  its -> its.apiCallTimeout(timeFor(Chunk.MAX_BYTES))))
                  .asByteArrayUnsafe());
    } catch (IOException e) {
      if (e.getCause() instanceof NoSuchKeyException) {
        return null;
      }
      throw e;
    }
  }

  @Override
  public void put(String key, byte[] bytes) throws IOException {
    put(PutObjectRequest.builder(), key, bytes);
  }

  @Override
  public void putIfAbsent(String key, byte[] bytes) throws IOException {
    try {
      put(PutObjectRequest.builder().ifNoneMatch("*"), key, bytes);
    } catch (IOException e) {
      if (!(e.getCause() instanceof S3Exception refusal)
          || refusal.statusCode() != PRECONDITION_FAILED) {
        throw e;
      }
    }
  }

  private void put(PutObjectRequest.Builder request, String key, byte[] bytes) throws IOException {
    request
        .bucket(address.bucket())
        .key(address.prefix() + key)
        .overrideConfiguration(its -> its.apiCallTimeout(timeFor(bytes.length)));
    var body =
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream");
    call("be written", () -> s3.putObject(request.build(), body));
  }

  @Override
  public Set<String> list(String folder) throws IOException {
    String prefix = address.prefix() + folder;
    return call(
        "be listed",
        () ->
            s3
                .listObjectsV2Paginator(list -> list.bucket(address.bucket()).prefix(prefix))
                .contents()
                .stream()
                .map(object -> object.key().substring(prefix.length()))
                .collect(Collectors.toSet()));
  }

  @Override
  public void delete(String key) throws IOException {
    call(
        "be cleaned",
        () ->
            s3.deleteObject(delete -> delete.bucket(address.bucket()).key(address.prefix() + key)));
  }

  private static Duration timeFor(int bytes) {
    return SMALL_CALL.plusSeconds(bytes / SLOWEST_BYTES_A_SECOND);
  }

  private <T> T call(String what, Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (SdkException | UncheckedIOException e) {
      throw new IOException("%s could not %s: %s".formatted(address, what, e.getMessage()), e);
    }
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
