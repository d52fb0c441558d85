package dev.forkline.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Both ends say hello. Then the dialer, and after it the listener, sends a MAC of both hellos under
 * the cluster token. So the token never travels, and a worker obeys no listener that lacks it.
 */
final class Handshake extends SimpleChannelInboundHandler<byte[]> {
  /** Why the channel has not become a link; null once it has. */
  static final AttributeKey<@Nullable String> TROUBLE = AttributeKey.valueOf("trouble");

  /** Who has proved to be at the other end; null until then. */
  static final AttributeKey<@Nullable Peer> PEER = AttributeKey.valueOf("peer");

  private static final Logger LOG = LoggerFactory.getLogger(Handshake.class);
  private static final int MAX_FRAME_BYTES = 2_048;
  private static final long TIMEOUT_MILLIS = 10_000;

  private static final String OLDER =
      "it runs a release that is too old to run beside this node, so upgrade it";

  enum Side {
    DIALER,
    LISTENER
  }

  private final Frames frames = new Frames(MAX_FRAME_BYTES);
  private final Side side;
  private final Peer self;
  private final ClusterTokens tokens;
  private final IntSupplier neededFormat;
  private final Link.Handler handler;
  private byte[] ownHello = {};
  private byte[] peerHello = {};
  private @Nullable Peer claimed;

  private Handshake(
      Side side, Peer self, ClusterTokens tokens, IntSupplier neededFormat, Link.Handler handler) {
    this.side = side;
    this.self = self;
    this.tokens = tokens;
    this.neededFormat = neededFormat;
    this.handler = handler;
  }

  static void begin(
      Channel channel,
      Side side,
      Peer self,
      ClusterTokens tokens,
      IntSupplier neededFormat,
      Link.Handler handler) {
    var handshake = new Handshake(side, self, tokens, neededFormat, handler);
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
    ownHello = Hello.write(self, neededFormat.getAsInt());
    send(context, ownHello);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, byte[] frame)
      throws IOException, GeneralSecurityException {
    if (claimed == null) {
      claimed = Hello.read(frame);
      peerHello = frame;
      String trouble =
          claimed.format() < neededFormat.getAsInt()
              ? OLDER
              : "it did not accept this node's token or certificate";
      context.channel().attr(TROUBLE).set(trouble);
      if (side == Side.DIALER) {
        send(context, proof(Side.DIALER, tokens.presented()));
      }
    } else if (isPeersProof(frame)) {
      open(context, claimed);
    } else {
      refuse(context, "it has another cluster token");
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    refuse(context, String.valueOf(cause.getMessage()));
  }

  private void open(ChannelHandlerContext context, Peer peer) throws GeneralSecurityException {
    // Before the check, so that a rise of the format either is seen here or finds this link.
    context.channel().attr(PEER).set(peer);
    if (peer.format() < neededFormat.getAsInt()) {
      refuse(context, OLDER);
      return;
    }
    if (side == Side.LISTENER) {
      send(context, proof(Side.LISTENER, tokens.presented()));
    }
    context.channel().attr(TROUBLE).set(null);
    frames.allow(Link.MAX_MESSAGE_BYTES);
    context.pipeline().remove(this);
    OpenLink.begin(context.channel(), peer, handler);
  }

  private boolean isPeersProof(byte[] frame) throws GeneralSecurityException {
    Side peer = side == Side.DIALER ? Side.LISTENER : Side.DIALER;
    for (String token : tokens.accepted()) {
      if (MessageDigest.isEqual(frame, proof(peer, token))) {
        return true;
      }
    }
    return false;
  }

  private byte[] proof(Side from, String token) throws GeneralSecurityException {
    var mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(token.getBytes(UTF_8), "HmacSHA256"));
    mac.update(from.name().getBytes(UTF_8));
    mac.update(side == Side.DIALER ? ownHello : peerHello);
    return mac.doFinal(side == Side.DIALER ? peerHello : ownHello);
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
