package dev.forkline.api.http;

import dev.forkline.coordinator.peers.UnavailableException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A refusal, which the client gets as an RFC 9457 problem document. */
public final class ProblemException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final transient Map<String, Object> extensions;

  /** The detail says what is wrong and what to do. */
  public ProblemException(int status, String detail) {
    this(status, detail, Map.of());
  }

  public ProblemException(int status, String detail, Map<String, Object> extensions) {
    super(detail, null, false, false);
    this.status = status;
    this.extensions = extensions;
  }

  public static ProblemException invalid(String detail) {
    return new ProblemException(400, detail);
  }

  public static ProblemException missing(String what) {
    return new ProblemException(404, "There is no " + what + ".");
  }

  /** The refusal that a failure stands for; null if the failure is a bug. */
  public static @Nullable ProblemException behind(Throwable failure) {
    return switch (failure) {
      case ProblemException problem -> problem;
      case UnavailableException e -> new ProblemException(503, String.valueOf(e.getMessage()));
      case CancellationException _ ->
          new ProblemException(503, "This node is stopping. Ask another.");
      case CompletionException e when e.getCause() != null -> behind(e.getCause());
      default -> null;
    };
  }

  public int status() {
    return status;
  }

  public String detail() {
    return String.valueOf(getMessage());
  }

  Map<String, Object> document() {
    var document = new LinkedHashMap<String, Object>();
    document.put("type", "about:blank");
    document.put("title", HttpResponseStatus.valueOf(status).reasonPhrase());
    document.put("status", status);
    document.put("detail", detail());
    document.putAll(extensions);
    return document;
  }
}
