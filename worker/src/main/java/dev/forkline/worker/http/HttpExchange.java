package dev.forkline.worker.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One request and its reply. */
final class HttpExchange {
  /**
   * The side that closes first holds the port for a minute, and a tool has no ports to run out of.
   */
  private static final long LET_TOOL_CLOSE_MILLIS = 1_000;

  private enum Stage {
    CONNECTING,
    SENT,
    /** A write that has timed out, and whose reply would still settle a doubt. */
    LINGERING,
    ENDED
  }

  private final Origin origin;
  private final boolean write;
  private final boolean sharesConnections;
  private final boolean mayBeRepeated;
  private final long sendBy;
  private final long halfTime;
  private final Consumer<RequestEnding> listener;
  private final EventLoop loop;
  private final LongSupplier clock;
  private final Connections connections;
  private final UnacceptedWrites backlogs;
  private final ToolConnection connection;
  private final long timeoutAt;
  private final ReplyRoom room;
  private final Sending sending;
  private final @Nullable BodySink tap;
  private final ReplyIntake intake;
  private Stage stage = Stage.CONNECTING;
  private long lingerUntil;
  private @Nullable Long placeInBacklog;
  private @Nullable Order unsent;
  private @Nullable ChannelFuture writing;
  private @Nullable HttpResponse head;
  private long declaredBytes;

  /** Whether it still has a connection that another call could use. */
  private boolean holdsSpare;

  HttpExchange(
      Order order,
      long halfTime,
      ToolConnection connection,
      ReplyIntake intake,
      @Nullable BodySink tap,
      Consumer<RequestEnding> listener,
      Connections connections,
      UnacceptedWrites backlogs,
      EventLoop loop,
      LongSupplier clock) {
    this.origin = order.origin();
    this.write = order.write();
    this.sharesConnections = order.sharesConnections();
    this.mayBeRepeated = order.isWriteThatAProxyMayRepeat() && connection.endsAtProxy();
    this.sendBy = order.sendBy();
    this.halfTime = halfTime;
    this.timeoutAt = order.timeoutAt();
    this.intake = intake;
    this.room = order.room();
    this.sending = order.sending();
    this.tap = tap;
    this.unsent = order;
    this.listener = listener;
    this.loop = loop;
    this.clock = clock;
    this.connections = connections;
    this.backlogs = backlogs;
    this.connection = connection;
  }

  void start() {
    connection.wakeHolderBy(timeoutAt + room.waitedMillis());
    connection.lendTo(this);
    if (tap != null) {
      tap.enough().thenRun(() -> loop.schedule(this::abandon, LET_TOOL_CLOSE_MILLIS, MILLISECONDS));
    }
  }

  void connectionReady() {
    Order order = requireNonNull(unsent);
    RequestText request;
    try {
      request = RequestText.of(order, connection.endsAtProxy());
    } catch (IllegalArgumentException e) {
      hangUp(new RequestEnding.NoConnection("a header holds a character that HTTP does not allow"));
      return;
    }
    unsent = null;
    if (write) {
      connection.dropUnsentOnClose(true);
    }
    // Connecting takes time, and so can a pause of this process. This is the last chance to look.
    if (clock.getAsLong() > sendBy || (write && sending.isCut())) {
      hangUp(new RequestEnding.TooLate());
    } else if (write && clock.getAsLong() > halfTime) {
      // The tool would have too little time to answer, and our own delay would end in a doubt.
      hangUp(new RequestEnding.NoConnection("connecting took more than half of the time-out"));
    } else {
      stage = Stage.SENT;
      if (!connection.isUsed()) {
        placeInBacklog = backlogs.joined(origin, write, clock.getAsLong());
      }
      if (write) {
        sending.leftBy(this);
      }
      writing = connection.write(order.request().method(), request, write);
    }
  }

  void connectionLost(String reason) {
    hangUp(
        stage == Stage.CONNECTING
            ? new RequestEnding.NoConnection(reason)
            : new RequestEnding.Broken(reason));
  }

  void received(HttpObject part) {
    if (part instanceof HttpResponse response) {
      // A 1xx is not the reply, which comes after it.
      head = response.status().code() < 200 ? null : response;
      declaredBytes = HttpUtil.getContentLength(response, 0L);

      if (response.status().codeClass() == HttpStatusClass.SUCCESS) {
        if (!isWritten()) {
          hangUp(new RequestEnding.Broken("the tool answered before the request was all sent"));
          return;
        }
        if (tap != null
            && tap.takes(response.headers())
            && !ReplyHeaders.repeatChunked(response.headers())) {
          intake.passBodyTo(tap);
        }
      }
    }
    if (head != null && part instanceof HttpContent content) {
      if (!intake.add(content.content(), declaredBytes)) {
        hangUp(
            new RequestEnding.Replied(
                head.status().code(),
                head.headers(),
                intake.startOfBody(),
                true,
                RequestEnding.End.MARKED,
                mayBeRepeated));
      } else if (part instanceof LastHttpContent) {
        replied(head);
      }
    }
  }

  void headIsLarge() {
    intake.headIsLarge();
  }

  private void abandon() {
    if (stage != Stage.ENDED) {
      hangUp(new RequestEnding.Broken("no more of the reply is wanted"));
    }
  }

  private void replied(HttpResponse reply) {
    byte[] body = intake.wholeBody();
    if (ReplyHeaders.isStillChunked(reply.headers(), body)) {
      hangUp(new RequestEnding.Broken("the reply is chunked twice"));
      return;
    }
    RequestEnding.End end =
        HttpUtil.isContentLengthSet(reply) || HttpUtil.isTransferEncodingChunked(reply)
            ? RequestEnding.End.MARKED
            : connection.end();
    leaveBacklog(true);
    connection.setReading(true);
    connection.release();
    holdsSpare =
        sharesConnections
            && HttpUtil.isKeepAlive(reply)
            && isWritten()
            && connection.isFitForReuse();
    if (holdsSpare) {
      // Until a write is known to have succeeded, it must be able to cut its connection.
      if (!write) {
        giveConnectionBack();
      }
    } else if (write) {
      connection.closeAt(clock.getAsLong() + LET_TOOL_CLOSE_MILLIS);
    } else {
      connection.close();
    }
    end(
        new RequestEnding.Replied(
            reply.status().code(), reply.headers(), body, false, end, mayBeRepeated));
    if (write && isWritten()) {
      connection.dropUnsentOnClose(false); // The tool would log a reset.
    }
  }

  void giveConnectionBack() {
    if (holdsSpare) {
      holdsSpare = false;
      connections.giveBack(origin, connection);
    }
  }

  void checkTime() {
    long now = clock.getAsLong();
    long dueAt = stage == Stage.LINGERING ? lingerUntil : timeoutAt + room.waitedMillis();
    if (now < dueAt) {
      connection.wakeHolderBy(dueAt);
    } else if (stage == Stage.CONNECTING) {
      hangUp(new RequestEnding.NoConnection("the time-out came first"));
    } else if (stage == Stage.SENT && write && isWritten() && sending.lingerMillis() > 0) {
      stage = Stage.LINGERING;
      lingerUntil = now + sending.lingerMillis();
      connection.wakeHolderBy(lingerUntil);
      if (sending.isWatched()) {
        sending.becameOverdue();
      } else {
        listener.accept(new RequestEnding.TimedOut());
      }
    } else {
      hangUp(new RequestEnding.TimedOut());
    }
  }

  /** Also after a reply, which may have come before the tool had read the whole request. */
  void cut() {
    connection.dropUnsentOnClose(true);
    hangUp(
        new RequestEnding.Broken(
            "it was closed, since the tool may have forgotten the key by now"));
  }

  private boolean isWritten() {
    return writing != null && writing.isSuccess();
  }

  private void leaveBacklog(boolean answered) {
    if (placeInBacklog != null) {
      backlogs.left(origin, placeInBacklog, answered);
    }
  }

  private void hangUp(RequestEnding ending) {
    leaveBacklog(false);
    connection.release();
    connection.close();
    end(ending);
  }

  private void end(RequestEnding ending) {
    Stage before = stage;
    stage = Stage.ENDED;
    intake.close();
    if (before != Stage.ENDED
        && (before != Stage.LINGERING || ending instanceof RequestEnding.Replied)) {
      listener.accept(ending);
    } else if (before == Stage.LINGERING && sending.isWatched()) {
      listener.accept(new RequestEnding.TimedOut());
    }
  }
}
