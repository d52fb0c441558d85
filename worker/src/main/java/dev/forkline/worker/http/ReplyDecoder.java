package dev.forkline.worker.http;

import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpResponseDecoder;

/** Netty's decoder. It is lenient, which is safe with one open request that is passed to nobody. */
final class ReplyDecoder extends HttpResponseDecoder {
  static final int MAX_HEAD_BYTES = 128 << 10;

  private static final HttpDecoderConfig LENIENT =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(MAX_HEAD_BYTES)
          .setMaxHeaderSize(MAX_HEAD_BYTES)
          .setMaxChunkSize(MAX_HEAD_BYTES)
          .setHeadersFactory(ReplyHeaders.FACTORY)
          .setTrailersFactory(ReplyHeaders.FACTORY)
          .setUseRfc9112TransferEncoding(false)
          .setStrictLineParsing(false)
          .setAllowDuplicateContentLengths(true);

  private boolean answersHead;

  ReplyDecoder() {
    super(LENIENT);
  }

  void expectReplyTo(String method) {
    answersHead = method.equals("HEAD");
  }

  @Override
  protected boolean isContentAlwaysEmpty(HttpMessage reply) {
    return answersHead || super.isContentAlwaysEmpty(reply);
  }
}
