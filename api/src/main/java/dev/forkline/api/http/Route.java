package dev.forkline.api.http;

import io.vertx.core.http.HttpMethod;
import java.util.List;

/**
 * One line of the API.
 *
 * @param path as OpenAPI writes it, with parameters in braces
 * @param query the parameters that it takes
 */
public record Route(
    HttpMethod method,
    String path,
    Access access,
    Handler handler,
    int maxBodyBytes,
    boolean upload,
    List<String> query) {
  public static Route of(HttpMethod method, String path, Access access, Handler handler) {
    return new Route(
        method, path, access, handler, ApiLimits.MAX_SMALL_BODY_BYTES, false, List.of());
  }

  public Route withLargeBody() {
    return new Route(method, path, access, handler, ApiLimits.MAX_LARGE_BODY_BYTES, false, query);
  }

  /** For a handler that reads an {@link Upload}. The limit is on what it holds at once. */
  public Route withUpload() {
    return new Route(
        method, path, access, handler, 3 * ApiLimits.MAX_LARGE_BODY_BYTES, true, query);
  }

  public Route withQuery(String... parameters) {
    return new Route(method, path, access, handler, maxBodyBytes, upload, List.of(parameters));
  }

  @Override
  public String toString() {
    return method + " " + path;
  }
}
