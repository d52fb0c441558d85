package dev.forkline.coordinator.routing;

import dev.forkline.coordinator.admission.AdmissionController;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.Tries;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.shard.Shards;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes a request about one workflow to its shard's leader, and on to any that one names. */
public final class Router {
  private final Peers peers;
  private final MetadataCopy metadata;
  private final AdmissionController admission;

  public Router(Peers peers, MetadataCopy metadata, AdmissionController admission) {
    this.admission = admission;
    this.peers = peers;
    this.metadata = metadata;
  }

  public CompletableFuture<Reply> ask(Request request, long patienceMillis) {
    return follow(request, each -> askLeader(each, patienceMillis));
  }

  static CompletableFuture<Reply> follow(
      Request first, Function<Request, CompletableFuture<Reply>> leaders) {
    var answer = new CompletableFuture<Reply>();
    send(first, null, first instanceof Request.Get, leaders, answer);
    return answer;
  }

  private static void send(
      Request request,
      @Nullable Request then,
      boolean onlyReads,
      Function<Request, CompletableFuture<Reply>> leaders,
      CompletableFuture<Reply> answer) {
    LinkedFutures.within(answer, leaders.apply(request))
        .whenComplete(
            (reply, failure) -> {
              if (failure != null) {
                answer.completeExceptionally(failure);
              } else if (reply instanceof Reply.Elsewhere(var next, var last)) {
                send(next, last != null ? last : then, onlyReads, leaders, answer);
              } else if (!onlyReads
                  && request instanceof Request.Get get
                  && get.waitMillis() > 0
                  && reply instanceof Reply.Refused refused
                  && refused.cause() == Reply.Cause.OVERLOADED) {
                // The change has been made, and this refusal would say that it had no effect.
                send(restOf(get, ClusterClock.monotonicMillis()), then, onlyReads, leaders, answer);
              } else if (then == null || reply instanceof Reply.Refused) {
                answer.complete(reply);
              } else {
                send(then, null, onlyReads, leaders, answer);
              }
            });
  }

  private CompletableFuture<Reply> askLeader(Request request, long patienceMillis) {

    if (request instanceof Request.Submit submit) {
      return forward(submit, patienceMillis);
    }
    if (!(request instanceof Request.Get || request instanceof Request.Look)) {
      return change(request, patienceMillis);
    }
    if (!(request instanceof Request.Get get) || get.waitMillis() == 0) {
      return atOwner(
          request,
          patienceMillis,
          (shard, left) -> peers.askLeader(shard, Shards.REQUEST, () -> request, 0, left));
    }
    long until = ClusterClock.monotonicMillis() + get.waitMillis();
    return atOwner(
        get,
        get.waitMillis() + patienceMillis,
        (shard, left) ->
            peers.askLeader(
                shard,
                Shards.REQUEST,
                () -> restOf(get, until),
                Math.max(0, left - patienceMillis),
                Math.min(left, patienceMillis)));
  }

  private interface AtShard {
    CompletableFuture<Reply> ask(int shard, long leftMillis);
  }

  private CompletableFuture<Reply> atOwner(Request request, long millis, AtShard question) {
    return metadata
        .shardCount()
        .ask(millis, (shards, left) -> question.ask(request.key().shard(shards), left));
  }

  /** A try at a parent counts at its child too, since it may have taken effect before the seal. */
  private CompletableFuture<Reply> change(Request request, long patienceMillis) {
    var tries = new Tries();
    return atOwner(
        request, patienceMillis, (shard, left) -> change(peers, shard, request, tries, left));
  }

  /** Our own second try may find what the first has made. To the client, that is no repeat. */
  private CompletableFuture<Reply> forward(Request.Submit submit, long patienceMillis) {
    Request.Submit marked = submit.withTicket(ThreadLocalRandom.current().nextLong());
    CompletableFuture<Reply> asked = change(marked, patienceMillis);
    asked.thenAccept(
        reply -> {
          if (reply instanceof Reply.Found) {
            admission.passedOn(submit.key().namespace());
          }
        });
    return asked.thenApply(
        reply ->
            reply instanceof Reply.Found(var submission, var progress, var steps, _, var remarks)
                    && submission.ticket() == marked.ticket()
                ? new Reply.Found(submission, progress, steps, true, remarks)
                : reply);
  }

  private static boolean refusesItsRepeat(Request request) {
    return request instanceof Request.Decide
        || request instanceof Request.Resolve
        || request instanceof Request.ResolveShared;
  }

  /** A refusal is passed on only if none of our own tries has taken effect, or still can. */
  static CompletableFuture<Reply> change(
      Peers peers, int shard, Request request, Tries tries, long patienceMillis) {
    CompletableFuture<Reply> asked =
        peers.askLeaderToChange(shard, Shards.REQUEST, request, tries, patienceMillis);
    CompletableFuture<Reply> sure = asked.thenApply(reply -> unlessInDoubt(reply, request, tries));
    LinkedFutures.within(sure, asked);
    return sure;
  }

  private static Reply unlessInDoubt(Reply reply, Request request, Tries tries) {
    if (reply instanceof Reply.Refused(var cause, _)
        && (tries.anyIsAstray()
            || (tries.wereSeveral()
                && cause == Reply.Cause.CONFLICT
                && refusesItsRepeat(request)))) {
      throw new UnavailableException(
          "Its leader was lost for a moment, so this may take effect or have done so.");
    }
    return reply;
  }

  /** A new leader waits only for what is left of the client's wait. */
  private static Request restOf(Request.Get get, long until) {
    long left = Math.max(0, until - ClusterClock.monotonicMillis());
    return get.waiting(left);
  }
}
