package dev.forkline.worker.auth;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.runbook.tool.ToolCredentials;
import dev.forkline.worker.auth.TokenGrant.AccessToken;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import dev.forkline.worker.http.Origin;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.RequestEnding;
import dev.forkline.worker.secret.Keyring;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A worker's OAuth tokens. The calls of one client share a token, and one request for the next. */
public final class AccessTokens {
  private static final int MAX_CLIENTS = 4_096;
  private static final long MAX_KEPT_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** A write that meets a revoked token fails, and is not sent again. So it takes a new one. */
  private static final long MAX_AGE_FOR_WRITE_MILLIS = 60_000;

  /** Well within the time in which a write must leave, if it has a token to fall back on. */
  private static final long WRITE_PATIENCE_MILLIS = 1_000;

  private static final long RENEW_AGAIN_MILLIS = 5_000;

  private final Http http;
  private final Executor thread;

  /** Of all the tokens and refusals since the holders were last cleared. */
  private final AtomicLong keptBytes = new AtomicLong();

  // The secret is part of the key, so that a rotated one takes effect at once.
  private final Map<TokenGrant, Holder> holders = new ConcurrentHashMap<>();

  /** Answers are parsed on {@code thread}. */
  public AccessTokens(Http http, Executor thread) {
    this.http = http;
    this.thread = thread;
  }

  /**
   * Gives one call's signer within {@code patienceMillis}, or fails with a {@link
   * NoTokenException}. The keyring learns the token, and masks it like any secret.
   *
   * @param timeoutMillis for the request of a token, which a later attempt may use
   * @throws IOException if this worker lacks the client's secret
   */
  public CompletableFuture<Signer> signer(
      String namespace,
      ToolCredentials.OAuth client,
      Origin tokenOrigin,
      Keyring keyring,
      boolean write,
      long timeoutMillis,
      long patienceMillis)
      throws IOException {
    if (holders.size() >= MAX_CLIENTS || keptBytes.get() > MAX_KEPT_BYTES) {
      keptBytes.set(0);
      holders.clear();
    }
    var grant = new TokenGrant(namespace, client, keyring.require(client.clientSecret()));
    Holder holder = holders.computeIfAbsent(grant, Holder::new);
    AccessToken kept = holder.token;
    long renewAt = kept == null ? 0 : kept.lifeMillis() * 3 / 4;
    if (kept != null
        && isYoungerThan(kept, write ? Math.min(renewAt, MAX_AGE_FOR_WRITE_MILLIS) : renewAt)) {
      return CompletableFuture.completedFuture(new Bearer(holder, kept, Age.KEPT, keyring));
    }
    boolean serves = kept != null && isYoungerThan(kept, kept.lifeMillis());
    CompletableFuture<AccessToken> next = holder.fetch(tokenOrigin, timeoutMillis, serves);
    long waitMillis =
        serves
            ? Math.min(patienceMillis, WRITE_PATIENCE_MILLIS - holder.askedMillisAgo())
            : patienceMillis;
    if (kept != null && serves && (!write || waitMillis <= 0)) {
      return CompletableFuture.completedFuture(new Bearer(holder, kept, Age.OVERDUE, keyring));
    }
    return next.copy()
        .orTimeout(waitMillis, MILLISECONDS)
        .handleAsync(
            (token, failure) -> {
              if (failure == null) {
                return new Bearer(holder, token, Age.NEW, keyring);
              }
              // The token server's bad day need not be the tool's.
              AccessToken old = holder.token;
              if (old != null && isYoungerThan(old, old.lifeMillis())) {
                return new Bearer(holder, old, Age.OVERDUE, keyring);
              }
              throw failure instanceof CompletionException
                      && failure.getCause() instanceof NoTokenException why
                  ? why
                  : new NoTokenException("no usable answer in time", false, 0);
            },
            thread);
  }

  private boolean isYoungerThan(AccessToken token, long millis) {
    return http.now() - token.askedAt() < millis;
  }

  private final class Holder {
    private final TokenGrant grant;
    private volatile @Nullable AccessToken token;
    private @Nullable CompletableFuture<AccessToken> fetching;
    private long askedAt;
    private long askedForMillis;

    Holder(TokenGrant grant) {
      this.grant = grant;
    }

    synchronized long askedMillisAgo() {
      return http.now() - askedAt;
    }

    /**
     * While an old token {@code serves}, a server that has just failed is left alone. An open
     * request is shared unless it will give up far sooner than this call need.
     */
    synchronized CompletableFuture<AccessToken> fetch(
        Origin origin, long timeoutMillis, boolean serves) {
      if (fetching == null
          || (fetching.isDone()
              ? !(serves
                  && fetching.isCompletedExceptionally()
                  && askedMillisAgo() < RENEW_AGAIN_MILLIS)
              : !serves && timeoutMillis > 4 * askedForMillis)) {
        askedForMillis = timeoutMillis;
        long now = http.now();
        askedAt = now;
        ReplyRoom room = ReplyRoom.ofNoCall(grant.namespace());
        var order =
            new Order(
                origin, grant.request(), now + timeoutMillis, TokenGrant.MAX_REPLY_BYTES, room);
        var ending = new CompletableFuture<RequestEnding>();
        http.send(order, ending::complete);
        fetching =
            ending.thenApplyAsync(
                ended -> {
                  try (room) {
                    return keep(grant.tokenIn(ended, now));
                  } catch (NoTokenException e) {
                    keptBytes.addAndGet(String.valueOf(e.getMessage()).length());
                    throw e;
                  }
                },
                thread);
      }
      return fetching;
    }

    private synchronized AccessToken keep(AccessToken fetched) {
      keptBytes.addAndGet(fetched.value().length());
      token = fetched;
      return fetched;
    }

    synchronized void drop(AccessToken refused) {
      if (refused.equals(token)) {
        token = null;
      }
    }
  }

  private enum Age {
    NEW,
    KEPT,
    OVERDUE
  }

  private static final class Bearer implements Signer {
    private final Holder holder;
    private final AccessToken token;
    private final Age age;
    private volatile boolean refused;

    Bearer(Holder holder, AccessToken token, Age age, Keyring keyring) {
      this.holder = holder;
      this.token = token;
      this.age = age;
      keyring.remember(token.value());
    }

    @Override
    public ToolRequest sign(ToolRequest request) {
      var headers = new LinkedHashMap<>(request.headers());
      headers.put("Authorization", "Bearer " + token.value());
      return new ToolRequest(request.method(), request.target(), headers, request.body());
    }

    @Override
    public void heard(RequestEnding ending) {
      if (ending instanceof RequestEnding.Replied reply && reply.status() == 401) {
        refused = true;
        holder.drop(token);
      }
    }

    @Override
    public boolean wasRefused() {
      return refused;
    }

    @Override
    public boolean wasKept() {
      return age != Age.NEW;
    }

    @Override
    public boolean wasOverdue() {
      return age == Age.OVERDUE;
    }
  }
}
