package dev.forkline.coordinator.catalog;

import dev.forkline.transport.TokenStanding;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The tokens, by the hash of their secret. A changed copy shares all but a few entries. */
public final class TokenTable extends AbstractMap<String, Token> {
  private static final TokenTable NONE = new TokenTable(TreePMap.empty(), TreePMap.empty());

  private final TreePMap<String, Token> byHash;
  private final TreePMap<String, String> hashByName;

  private TokenTable(TreePMap<String, Token> byHash, TreePMap<String, String> hashByName) {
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
    return new TokenTable(byHash.plus(hash, token), hashByName.plus(token.name(), hash));
  }

  TokenTable without(Token token) {
    return new TokenTable(
        byHash.minus(hashByName.get(token.name())), hashByName.minus(token.name()));
  }

  /** The same names and secrets, with each token as {@code change} makes it. */
  TokenTable withEach(UnaryOperator<Token> change) {
    TreePMap<String, Token> changed = byHash;
    for (var entry : byHash.entrySet()) {
      changed = changed.plus(entry.getKey(), change.apply(entry.getValue()));
    }
    return new TokenTable(changed, hashByName);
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

  /** Whether a worker that names this hash may link. */
  public TokenStanding standingOf(String hash) {
    Token token = byHash.get(hash);
    if (token == null || token.keys() == null) {
      return TokenStanding.Refused.UNKNOWN;
    }
    return token.awaitsKeeping()
        ? TokenStanding.Refused.RESTORED
        : new TokenStanding.Valid(token.name(), token.keys());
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
