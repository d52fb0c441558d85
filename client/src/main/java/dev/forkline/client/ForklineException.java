package dev.forkline.client;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** A request did not succeed. */
public abstract sealed class ForklineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private ForklineException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /** The cluster said no, and would say so again. */
  public static final class Refused extends ForklineException {
    private static final long serialVersionUID = 1;
    private final int status;
    private final transient JsonNode problem;

    Refused(int status, JsonNode problem) {
      super(problem.path("detail").asText("The server answered " + status + "."), null);
      this.status = status;
      this.problem = problem;
    }

    /** The HTTP status. */
    public int status() {
      return status;
    }

    /** The RFC 9457 problem document. */
    public JsonNode problem() {
      return problem;
    }
  }

  /** No node gave a sure answer in time. */
  public static final class Unavailable extends ForklineException {
    private static final long serialVersionUID = 1;
    private final boolean inDoubt;

    Unavailable(String message, boolean inDoubt, @Nullable Throwable cause) {
      super(message, cause);
      this.inDoubt = inDoubt;
    }

    /**
     * Whether the request may have changed something, or may yet. It has not if it only reads, or
     * if every try got a 429 or no connection.
     */
    public boolean inDoubt() {
      return inDoubt;
    }
  }
}
