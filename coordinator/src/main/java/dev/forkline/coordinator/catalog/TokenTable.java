package dev.forkline.coordinator.catalog;

import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.transport.TokenStanding;
import java.util.AbstractMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** The tokens, by the hash of their secret. A changed copy shares all but a few entries. */
public final class TokenTable extends AbstractMap<String, Token> {
  private static final TokenTable NONE =
      new TokenTable(
          TreePMap.empty(),
          TreePMap.empty(),
          TreePSet.empty(Comparator.comparing(Expiry::at).thenComparing(Expiry::token)));

  private record Expiry(long at, String token) {}

  private final TreePMap<String, Token> byHash;
  private final TreePMap<String, String> hashByName;
  private final TreePSet<Expiry> expiries;

  private TokenTable(
      TreePMap<String, Token> byHash,
      TreePMap<String, String> hashByName,
      TreePSet<Expiry> expiries) {
    this.expiries = expiries;
    this.byHash = byHash;
    this.hashByName = hashByName;
  }

  static TokenTable of(Map<String, Token> tokens) {
    if (tokens instanceof TokenTable table) {
      return table;
    }
    TokenTable all = NONE;
    for (var entry : tokens.entrySet()) {
      all = all.with(entry.getKey(), entry.getValue());
    }
    return all;
  }

  TokenTable with(String hash, Token token) {
    Long at = token.expiresAt();
    return new TokenTable(
        byHash.plus(hash, token),
        hashByName.plus(token.name(), hash),
        at == null ? expiries : expiries.plus(new Expiry(at, token.name())));
  }

  TokenTable without(Token token) {
    Long at = token.expiresAt();
    return new TokenTable(
        byHash.minus(hashByName.get(token.name())),
        hashByName.minus(token.name()),
        at == null ? expiries : expiries.minus(new Expiry(at, token.name())));
  }

  /** The token that expired first, if any has. */
  public @Nullable Token firstExpired(long timeOfDay) {
    Token first = expiries.isEmpty() ? null : named(expiries.first().token());
    return first != null && first.hasExpired(timeOfDay) ? first : null;
  }

  /** The same names and secrets, with each token as {@code change} makes it. */
  TokenTable withEach(UnaryOperator<Token> change) {
    TreePMap<String, Token> changed = byHash;
    for (var entry : byHash.entrySet()) {
      changed = changed.plus(entry.getKey(), change.apply(entry.getValue()));
    }
    return new TokenTable(changed, hashByName, expiries);
  }

  /** A backup's tokens that have been neither kept nor dropped. */
  public List<Token> awaitingKeeping() {
    return byHash.values().stream().filter(Token::awaitsKeeping).toList();
  }

  List<Token> in(String namespace) {
    return byHash.values().stream().filter(token -> namespace.equals(token.namespace())).toList();
  }

  public @Nullable Token named(String name) {
    String hash = hashByName.get(name);
    return hash == null ? null : byHash.get(hash);
  }

  public @Nullable String hashOf(String name) {
    return hashByName.get(name);
  }

  public boolean has(PoolId pool) {
    return hashByName.containsKey(pool.tokenName());
  }

  /** Whether this worker of a pool holds the token that the pool has now. */
  public boolean admits(WorkerId worker) {
    PoolId pool = worker.pool();
    String holder = pool == null ? null : holderOf(pool);
    return holder != null && holder.equals(worker.token());
  }

  @Nullable String holderOf(PoolId pool) {
    String hash = hashByName.get(pool.tokenName());
    return hash == null ? null : pool.holderOf(hash);
  }

  /** Whether a worker that names this hash may link as one of the cluster's own. */
  public TokenStanding standingOf(String hash) {
    return standingOf(hash, false);
  }

  /** The same for a worker that comes to the API's port, as one of a pool. */
  public TokenStanding standingInPoolOf(String hash) {
    return standingOf(hash, true);
  }

  private TokenStanding standingOf(String hash, boolean inPool) {
    Token token = byHash.get(hash);
    PoolId pool = token == null ? null : token.pool();
    if (token == null || token.keys() == null || inPool != (pool != null)) {
      return TokenStanding.Refused.UNKNOWN;
    }
    return token.awaitsKeeping()
        ? TokenStanding.Refused.RESTORED
        : new TokenStanding.Valid(pool == null ? token.name() : pool.holderOf(hash), token.keys());
  }

  /** The tokens of a namespace's pools whose names follow this one, in order. */
  public Stream<Token> poolsAfter(PoolId pool) {
    String prefix = new PoolId(pool.namespace(), "").tokenName();
    return after(pool.tokenName()).takeWhile(token -> token.name().startsWith(prefix));
  }

  public Stream<PoolId> pools() {
    return hashByName.keySet().stream().map(PoolId::ofToken).filter(Objects::nonNull);
  }

  /** Those whose names follow this one, in order. */
  public Stream<Token> after(String name) {
    return hashByName.tailMap(name, false).values().stream().map(byHash::get);
  }

  @Override
  public @Nullable Token get(Object hash) {
    return hash instanceof String ? byHash.get(hash) : null;
  }

  @Override
  public int size() {
    return byHash.size();
  }

  @Override
  public Set<Entry<String, Token>> entrySet() {
    return byHash.entrySet();
  }
}
