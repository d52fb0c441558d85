package dev.forkline.api.http;

import io.vertx.core.http.HttpMethod;

/**
 * One line of the API.
 *
 * @param path as OpenAPI writes it, with parameters in braces
 */
public record Route(
    HttpMethod method, String path, Access access, Handler handler, int maxBodyBytes) {
  public static Route of(HttpMethod method, String path, Access access, Handler handler) {
    return new Route(method, path, access, handler, ApiLimits.MAX_SMALL_BODY_BYTES);
  }

  public Route withLargeBody() {
    return new Route(method, path, access, handler, ApiLimits.MAX_LARGE_BODY_BYTES);
  }

  @Override
  public String toString() {
    return method + " " + path;
  }
}
