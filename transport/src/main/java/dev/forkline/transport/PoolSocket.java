package dev.forkline.transport;

import dev.forkline.core.codec.Formats;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/**
 * A link between a pool's worker and the API's port. It is a WebSocket, which load balancers and
 * proxies pass, with the usual handshake inside it. So none of them ever sees the token.
 */
public final class PoolSocket {
  public static final String PATH = "/v1/pool-link";

  /**
   * The least that either end must read. Customers upgrade their workers in their own time, so a
   * link does not follow its cluster, but has the newest format of its two ends.
   */
  public static final int FORMAT = Formats.OLDEST_LINKED;

  /** Has the token's {@linkplain WorkerToken#hash hash}, so that a refusal can have a status. */
  public static final String TOKEN_HEADER = "Forkline-Token-Sha256";

  /** A pool's worker must offer a larger message as a {@link Parcel}. */
  public static final int MAX_PLAIN_BYTES = 96 << 10;

  public static final int MAX_PARCEL_BYTES = 8 << 20;

  /** What a report may have beside the output that was offered. */
  static final int MAX_WRAPPING_BYTES = 16 << 10;

  public static final int MAX_WEBSOCKET_FRAME_BYTES = 2 * WebSocketStream.FRAME_BYTES;

  /** Every coordinator is this to a pool's worker, whose reports thus follow it to a new link. */
  private static final Peer CLUSTER = new Peer("the cluster", NodeRole.COORDINATOR, "", "");

  private PoolSocket() {}

  /** Takes over a channel that has become a WebSocket, for a holder of this one token. */
  public static void accept(
      Channel channel, String hash, TokenStanding.Valid token, Link.Handler handler) {
    var terms = new LinkTerms(new Hello(CLUSTER, ""), new NoClusterToken());
    terms.neededFormat = FORMAT;
    terms.workerTokens = named -> named.equals(hash) ? token : TokenStanding.Refused.UNKNOWN;
    begin(channel, Handshake.Side.LISTENER, terms, handler);
  }

  /** The same at the worker's end. */
  public static void greet(Channel channel, Peer self, WorkerToken token, Link.Handler handler) {
    begin(channel, Handshake.Side.DIALER, new LinkTerms(self, token.secret()), handler);
  }

  /** Why a channel that was greeted has not become a link; null once it has. */
  public static @Nullable String troubleOf(Channel channel) {
    return channel.attr(Handshake.TROUBLE).get();
  }

  private static void begin(
      Channel channel, Handshake.Side side, LinkTerms terms, Link.Handler handler) {
    channel.attr(OpenLink.CLUSTER_FORMAT).set(() -> Formats.NEWEST);
    var stream = new WebSocketStream();
    channel.attr(OpenLink.WINDOW).set(stream.window);
    channel.pipeline().addFirst(stream.progressWatcher()).addLast(stream);
    Handshake.begin(channel, side, terms, handler);
    channel.pipeline().context(stream).fireChannelActive();
  }

  private static final class NoClusterToken implements Credential {
    @Override
    public byte[] prove(byte[] challenge) {
      throw new IllegalStateException("it answers only what it has accepted");
    }

    @Override
    public boolean accepts(byte[] challenge, byte[] proof) {
      return false;
    }
  }
}
