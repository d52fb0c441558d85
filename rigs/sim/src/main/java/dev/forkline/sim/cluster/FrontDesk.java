package dev.forkline.sim.cluster;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Restore;
import dev.forkline.sim.world.Race;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes a client's request to the right leaders, as any coordinator's API does. */
record FrontDesk(Cluster cluster) {
  private static final long PATIENCE_MILLIS = 4_000;

  /** Gives the asker the first answer, or null if none comes in time. */
  void ask(Request request, Consumer<@Nullable Reply> asker) {
    ask(request, _ -> true, asker);
  }

  /** {@code onArrival} sees each request as it reaches a leader, and may have it lost instead. */
  void ask(Request request, Predicate<Request> onArrival, Consumer<@Nullable Reply> asker) {
    Consumer<@Nullable Reply> once =
        new Consumer<>() {
          private boolean told;

          @Override
          public void accept(@Nullable Reply reply) {
            if (!told) {
              told = true;
              asker.accept(reply);
            }
          }
        };
    long wait = request instanceof Request.Get get ? get.waitMillis() : 0;
    cluster.world.after(wait + PATIENCE_MILLIS, () -> once.accept(null));
    // A restored cluster has a new token, so nothing reaches it that the old one was passing on.
    Restore cameTo = cluster.restore;
    route(
        request,
        null,
        next -> Objects.equals(cameTo, cluster.restore) && onArrival.test(next),
        once);
  }

  private void route(
      Request request,
      @Nullable Request then,
      Predicate<Request> onArrival,
      Consumer<@Nullable Reply> asker) {
    Consumer<Reply> check = cluster.oracle.asked(request);
    Consumer<Reply> onReply =
        reply -> {
          if (reply instanceof Reply.Elsewhere(var next, var last)) {
            route(next, last != null ? last : then, onArrival, asker);
          } else if (then == null || reply instanceof Reply.Refused) {
            asker.accept(reply);
          } else {
            route(then, null, onArrival, asker);
          }
        };
    cluster.toLeader(
        null,
        request.key().shard(cluster.world.dice().among(cluster.coordinators).shards()),
        term -> {
          boolean owned = term.seat.owns(request.key());
          cluster.world.reachedIf(!owned, Race.PARENT_IS_ASKED);
          if (owned && onArrival.test(request)) {
            term.ask(request, reply -> answer(term, reply, check, onReply));
          }
        });
  }

  private void answer(Term term, Reply reply, Consumer<Reply> check, Consumer<Reply> onReply) {
    check.accept(reply);
    cluster.network.send(term.node, null, () -> onReply.accept(reply));
  }
}
