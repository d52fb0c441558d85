package dev.forkline.worker.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.core.worker.Desk;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.tool.Request;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One request and its reply. */
final class Exchange {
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
  private final long sendBy;
  private final long halfTime;
  private final Consumer<Ending> listener;
  private final EventLoop loop;
  private final LongSupplier clock;
  private final Connections connections;
  private final Backlogs backlogs;
  private final Connection connection;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream(0);
  private Stage stage = Stage.CONNECTING;
  private Future<?> timer;
  private @Nullable Long placeInBacklog;
  private @Nullable Request unsent;
  private @Nullable Future<?> writing;
  private @Nullable HttpResponse head;

  Exchange(
      Order order,
      Consumer<Ending> listener,
      Connections connections,
      Backlogs backlogs,
      EventLoop loop,
      LongSupplier clock) {
    this.origin = order.origin();
    this.write = order.write();
    this.sendBy = order.sendBy();
    this.halfTime = (clock.getAsLong() + order.timeoutAt()) / 2;
    this.unsent = order.request();
    this.listener = listener;
    this.loop = loop;
    this.clock = clock;
    this.connections = connections;
    this.backlogs = backlogs;
    this.connection = write ? connections.forWrite(origin) : connections.forRead(origin);
    this.timer = loop.schedule(this::timedOut, order.timeoutAt() - clock.getAsLong(), MILLISECONDS);
  }

  void start() {
    connection.lendTo(this);
  }

  void connectionReady() {
    HttpRequest request;
    try {
      request = encode(requireNonNull(unsent));
    } catch (IllegalArgumentException e) {
      hangUp(new Ending.NoConnection("a header holds a character that HTTP does not allow"));
      return;
    }
    unsent = null;
    if (write) {
      connection.dropUnsentOnClose(true);
    }
    // Connecting takes time, and so can a pause of this process. This is the last chance to look.
    if (clock.getAsLong() > sendBy) {
      hangUp(new Ending.TooLate());
    } else if (write && clock.getAsLong() > halfTime) {
      // The tool would have too little time to answer, and our own delay would end in a doubt.
      hangUp(new Ending.NoConnection("connecting took more than half of the time-out"));
    } else {
      stage = Stage.SENT;
      if (!connection.isUsed()) {
        placeInBacklog = backlogs.joined(origin, write, clock.getAsLong());
      }
      writing = connection.write(request);
    }
  }

  void connectionLost(String reason) {
    hangUp(stage == Stage.CONNECTING ? new Ending.NoConnection(reason) : new Ending.Broken(reason));
  }

  void received(HttpObject part) {
    if (part instanceof HttpResponse response) {
      // A 1xx is not the reply, which comes after it.
      head = response.status().code() < 200 ? null : response;
    }
    if (head != null && part instanceof HttpContent content) {
      if (body.size() + content.content().readableBytes() > Limits.MAX_OUTPUT_BYTES) {
        hangUp(new Ending.Replied(head.status().code(), head.headers(), new byte[0], true));
        return;
      }
      body.writeBytes(ByteBufUtil.getBytes(content.content()));
      if (part instanceof LastHttpContent) {
        replied(head);
      }
    }
  }

  private void replied(HttpResponse reply) {
    leaveBacklog(true);
    connection.release();
    if (write) {
      loop.schedule(connection::close, LET_TOOL_CLOSE_MILLIS, MILLISECONDS);
    } else if (HttpUtil.isKeepAlive(reply) && isWritten()) {
      connections.giveBack(origin, connection);
    } else {
      connection.close();
    }
    end(new Ending.Replied(reply.status().code(), reply.headers(), body.toByteArray(), false));
    if (write && isWritten()) {
      connection.dropUnsentOnClose(false); // The tool would log a reset.
    }
  }

  private void timedOut() {
    if (stage == Stage.CONNECTING) {
      hangUp(new Ending.NoConnection("the time-out came first"));
    } else if (stage == Stage.SENT && write && isWritten()) {
      stage = Stage.LINGERING;
      timer = loop.schedule(this::timedOut, Desk.LATE_REPLY_MILLIS, MILLISECONDS);
      listener.accept(new Ending.TimedOut());
    } else {
      hangUp(new Ending.TimedOut());
    }
  }

  private boolean isWritten() {
    return writing != null && writing.isDone();
  }

  private void leaveBacklog(boolean answered) {
    if (placeInBacklog != null) {
      backlogs.left(origin, placeInBacklog, answered);
    }
  }

  private void hangUp(Ending ending) {
    leaveBacklog(false);
    connection.release();
    connection.close();
    end(ending);
  }

  private void end(Ending ending) {
    Stage before = stage;
    stage = Stage.ENDED;
    timer.cancel(false);
    if (before != Stage.ENDED && (before != Stage.LINGERING || ending instanceof Ending.Replied)) {
      listener.accept(ending);
    }
  }

  private HttpRequest encode(Request request) {
    var method = HttpMethod.valueOf(request.method());
    var encoded =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, request.target(), Unpooled.wrappedBuffer(request.body()));
    var headers = encoded.headers();
    headers.set("Host", origin.authority());
    headers.set("User-Agent", "forkline");
    request.headers().forEach(headers::set);
    if (request.body().length > 0 || !method.equals(HttpMethod.GET)) {
      headers.setInt("Content-Length", request.body().length);
    }
    if (write) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    return encoded;
  }
}
