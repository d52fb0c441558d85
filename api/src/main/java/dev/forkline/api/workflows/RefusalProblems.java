package dev.forkline.api.workflows;

import dev.forkline.api.http.ProblemException;
import dev.forkline.core.protocol.Reply;
import java.util.Map;

/** Turns a leader's refusals into HTTP's. */
public final class RefusalProblems {
  private RefusalProblems() {}

  /** The workflow in a reply; anything else is thrown as a problem. */
  public static Reply.Found found(Reply reply) {
    return switch (reply) {
      case Reply.Found found -> found;
      case Reply.Expired(var status) ->
          throw new ProblemException(
              410,
              "This workflow has ended, and its history has been dropped. Its id is still taken.",
              Map.of("workflow_status", status));
      case Reply.Refused refused -> throw problem(refused);
      case Reply.Elsewhere _,
          Reply.Heard _,
          Reply.Prepared _,
          Reply.Looked _,
          Reply.Usable _,
          Reply.Signalled _,
          Reply.Lineup _ ->
          throw new IllegalStateException("the coordinator follows these itself");
    };
  }

  static ProblemException problem(Reply.Refused refused) {
    return new ProblemException(status(refused.cause()), refused.message());
  }

  private static int status(Reply.Cause cause) {
    return switch (cause) {
      case NOT_FOUND -> 404;
      case INVALID -> 400;
      case CONFLICT -> 409;
      case OVERLOADED -> 429;
      case FORBIDDEN -> 403;
    };
  }
}
