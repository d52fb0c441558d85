package dev.forkline.api.http;

import com.google.common.base.Splitter;
import dev.forkline.coordinator.catalog.Role;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One line of the API.
 *
 * @param path as OpenAPI writes it, with parameters in braces
 * @param inTurns whether a request can take so much memory that only a few may be worked on at once
 * @param previews whether a reader reaches its handler, which allows it no more than a dry run
 * @param query the parameters that it takes
 * @param outageAnswer for a token that this node cannot judge just now, so it must name no tenant
 */
public record Route(
    HttpMethod method,
    String path,
    RouteAccess access,
    Handler handler,
    int maxBodyBytes,
    boolean upload,
    boolean inTurns,
    boolean previews,
    List<String> query,
    @Nullable Supplier<ApiAnswer> outageAnswer) {
  public static Route of(HttpMethod method, String path, RouteAccess access, Handler handler) {
    return new Route(
        method,
        path,
        access,
        handler,
        ApiLimits.MAX_SMALL_BODY_BYTES,
        false,
        false,
        false,
        List.of(),
        null);
  }

  public Route withLargeBody() {
    return withBodyOf(ApiLimits.MAX_LARGE_BODY_BYTES);
  }

  public Route withBodyOf(int maxBytes) {
    return new Route(
        method, path, access, handler, maxBytes, false, inTurns, previews, query, outageAnswer);
  }

  /** For a handler that reads an {@link Upload}. The limit is on what it holds at once. */
  public Route withUpload() {
    return new Route(
        method,
        path,
        access,
        handler,
        3 * ApiLimits.MAX_LARGE_BODY_BYTES,
        true,
        inTurns,
        previews,
        query,
        outageAnswer);
  }

  public Route withQuery(String... parameters) {
    return new Route(
        method,
        path,
        access,
        handler,
        maxBodyBytes,
        upload,
        inTurns,
        previews,
        List.of(parameters),
        outageAnswer);
  }

  public Route takingTurns() {
    return new Route(
        method, path, access, handler, maxBodyBytes, upload, true, previews, query, outageAnswer);
  }

  public Route withPreviews() {
    return new Route(
        method, path, access, handler, maxBodyBytes, upload, inTurns, true, query, outageAnswer);
  }

  /** Who reaches its handler. */
  RouteAccess gate() {
    return previews ? RouteAccess.READ : access;
  }

  public Route inAnOutage(Supplier<ApiAnswer> answer) {
    return new Route(
        method, path, access, handler, maxBodyBytes, upload, inTurns, previews, query, answer);
  }

  /**
   * Whether it changes a definition, a control, a token or a member, and takes a {@link
   * RequestMark}.
   */
  boolean isAdminsChange() {
    return (access.role() == Role.ADMIN || access.role() == Role.DEPLOY)
        && RequestMark.suits(method, path);
  }

  /** A GET or a DELETE has no fields, and one that is given any would not do as it was told. */
  CompletableFuture<ApiAnswer> handle(ApiRequest apiRequest) {
    if (apiRequest.bodyBytes().length > 0
        && (method.equals(HttpMethod.GET) || method.equals(HttpMethod.DELETE))) {
      apiRequest.body().only();
    }
    return handler.handle(apiRequest);
  }

  @Override
  public String toString() {
    return method + " " + path;
  }

  /**
   * The router folds empty and dotted parts away, and may then take the next word for a name. A
   * spare slash anywhere else is harmless.
   */
  boolean lacksAName(String asked) {
    List<String> parts = Splitter.on('/').omitEmptyStrings().splitToList(path);
    int next = 0;
    for (String part : Splitter.on('/').split(asked.replace("%2e", ".").replace("%2E", "."))) {
      boolean folded = part.isEmpty() || part.equals(".");
      if (part.equals("..")
          || (folded && next < parts.size() && next > 0 && parts.get(next).startsWith("{"))) {
        return true;
      }
      next += folded ? 0 : 1;
    }
    return false;
  }
}
