package dev.forkline.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Both ends say hello. Then the dialer, and after it the listener, sends its proof of both hellos:
 * a MAC under the cluster's token or, if the dialer names a worker's token, a signature. So no
 * token travels, and a worker obeys no listener but a coordinator. A worker may also give a MAC
 * under a secret from the listener's config. Only TLS then tells a coordinator from another holder.
 */
final class Handshake extends SimpleChannelInboundHandler<byte[]> {
  /** Why the channel has not become a link; null once it has. */
  static final AttributeKey<@Nullable String> TROUBLE = AttributeKey.valueOf("trouble");

  /** Who has proved to be at the other end; null until then. */
  static final AttributeKey<@Nullable Peer> PEER = AttributeKey.valueOf("peer");

  /** The hash of the worker's token that the other end has named; null if it has named none. */
  static final AttributeKey<@Nullable String> TOKEN_HASH = AttributeKey.valueOf("token-hash");

  /** The event that ends the wait of a worker which dialled before this node knew its token. */
  static final Object TOKENS_KNOWN = new Object();

  private static final Logger LOG = LoggerFactory.getLogger(Handshake.class);
  private static final int MAX_FRAME_BYTES = 2_048;
  private static final long TIMEOUT_MILLIS = 10_000;

  /** What the holders of a secret from the config are known by. No token can have this name. */
  private static final String CONFIGURED = "(config)";

  private static final String OLDER =
      "it runs a release that is too old to run beside this node, so upgrade it";

  enum Side {
    DIALER,
    LISTENER
  }

  private final Frames frames = new Frames(MAX_FRAME_BYTES);
  private final Side side;
  private final LinkTerms terms;
  private final Link.Handler handler;
  private byte[] ownHello = {};
  private byte[] peerHello = {};
  private @Nullable Hello claimed;
  private boolean hasProof;

  /** A worker's, until this node knows the tokens. */
  private byte @Nullable [] waitingProof;

  private Handshake(Side side, LinkTerms terms, Link.Handler handler) {
    this.side = side;
    this.terms = terms;
    this.handler = handler;
  }

  static void begin(Channel channel, Side side, LinkTerms terms, Link.Handler handler) {
    var handshake = new Handshake(side, terms, handler);
    channel
        .attr(TROUBLE)
        .set("it closed the connection; check \"tls\" at both ends, and both clocks");
    channel.pipeline().addLast(handshake.frames, handshake);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) throws IOException {
    Runnable giveUp =
        () -> {
          if (!context.isRemoved()) {
            refuse(context, "it did not finish the handshake in time");
          }
        };
    var timer = context.executor().schedule(giveUp, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    context.channel().closeFuture().addListener(_ -> timer.cancel(false));
    ownHello = terms.hello.write(terms.neededFormat);
    send(context, ownHello);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, byte[] frame) throws IOException {
    Hello hello = claimed;
    if (hello == null) {
      claimed = Hello.read(frame);
      peerHello = frame;
      String trouble =
          claimed.peer().format() < terms.neededFormat
              ? OLDER
              : "it did not accept this node's token or certificate";
      context.channel().attr(TROUBLE).set(trouble);
      if (side == Side.DIALER) {
        send(context, terms.own.prove(challenge(Side.DIALER)));
      }
    } else if (hasProof) {
      refuse(context, "it does not speak Forkline's protocol");
    } else {
      hasProof = true;
      if (side == Side.DIALER) {
        judgeListener(context, hello.peer(), frame);
      } else if (hello.tokenHash().isEmpty()) {
        judgeMember(context, hello.peer(), frame);
      } else {
        judgeWorker(context, hello, frame);
      }
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    byte[] proof = waitingProof;
    if (TOKENS_KNOWN.equals(event) && proof != null) {
      waitingProof = null;
      judgeWorker(context, requireNonNull(claimed), proof);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    refuse(context, String.valueOf(cause.getMessage()));
  }

  private void judgeListener(ChannelHandlerContext context, Peer peer, byte[] proof) {
    for (TokenStanding.Refused refused : TokenStanding.Refused.values()) {
      if (proof.length == 1 && proof[0] == refused.code) {
        refuse(context, refused.reason);
        return;
      }
    }
    if (terms.own.accepts(challenge(Side.LISTENER), proof)) {
      open(context, peer, null);
    } else {
      refuse(context, "it is not a coordinator of this token's cluster");
    }
  }

  private void judgeMember(ChannelHandlerContext context, Peer peer, byte[] proof) {
    if (terms.own.accepts(challenge(Side.DIALER), proof)) {
      open(context, peer, terms.own.prove(challenge(Side.LISTENER)));
      return;
    }
    for (Credential secret : terms.workerSecrets) {
      if (peer.role() == NodeRole.WORKER && secret.accepts(challenge(Side.DIALER), proof)) {
        open(context, peer.holding(CONFIGURED), secret.prove(challenge(Side.LISTENER)));
        return;
      }
    }
    refuse(context, "it has another cluster token");
  }

  private void judgeWorker(ChannelHandlerContext context, Hello hello, byte[] proof) {
    if (hello.peer().role() != NodeRole.WORKER) {
      refuse(context, "it has only a worker's token");
      return;
    }
    // Before the look, so that a change of the tokens either is seen here or finds this channel.
    context.channel().attr(TOKEN_HASH).set(hello.tokenHash());
    switch (terms.standingOf(hello.tokenHash())) {
      case null -> waitingProof = proof;
      case TokenStanding.Refused refused -> {
        send(context, new byte[] {refused.code});
        refuse(context, refused.reason);
      }
      case TokenStanding.Valid(String name, LinkKeys keys) ->
          HandshakeThreads.SHARED
              .of(context.channel())
              .execute(() -> countersign(context, hello.peer().holding(name), keys, proof));
    }
  }

  private void countersign(ChannelHandlerContext context, Peer peer, LinkKeys keys, byte[] proof) {
    boolean proved = keys.accepts(challenge(Side.DIALER), proof);
    byte[] answer = proved ? keys.prove(challenge(Side.LISTENER)) : null;
    try {
      context
          .executor()
          .execute(
              () -> {
                if (answer != null && context.channel().isOpen()) {
                  open(context, peer, answer);
                } else {
                  refuse(context, "it does not hold the token that it names");
                }
              });
    } catch (RejectedExecutionException networkClosed) {
      // So is its channel.
    }
  }

  /** Only a listener has an {@code answer} to give. */
  private void open(ChannelHandlerContext context, Peer peer, byte @Nullable [] answer) {
    // Before the check, so that a rise of the format either is seen here or finds this link.
    context.channel().attr(PEER).set(peer);
    if (peer.format() < terms.neededFormat) {
      refuse(context, OLDER);
      return;
    }
    if (answer != null) {
      send(context, answer);
    }
    context.channel().attr(TROUBLE).set(null);
    frames.allow(peer.pool() == null ? Link.MAX_MESSAGE_BYTES : PoolSocket.MAX_PLAIN_BYTES);
    context.pipeline().remove(this);
    OpenLink.begin(context.channel(), peer, handler);
  }

  private byte[] challenge(Side from) {
    byte[] who = from.name().getBytes(UTF_8);
    return side == Side.DIALER
        ? Bytes.concat(who, ownHello, peerHello)
        : Bytes.concat(who, peerHello, ownHello);
  }

  private static void send(ChannelHandlerContext context, byte[] frame) {
    context.writeAndFlush(Frames.write(context.alloc().buffer(), frame));
  }

  private static void refuse(ChannelHandlerContext context, String why) {
    // The dialer reports its own trouble. A listener that did would let any stranger fill its log.
    LOG.debug("Dropped {}: {}", context.channel().remoteAddress(), why);
    if (context.channel().isOpen()) {
      context.channel().attr(TROUBLE).set(why);
      context.close();
    }
  }
}
