package dev.forkline.transport;

import dev.forkline.core.codec.Formats;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one node's handshakes go by: who it is, what it holds, and whom it lets in. */
final class LinkTerms {
  final Hello hello;
  final Credential own;

  /** The oldest format that a peer may read. */
  volatile int neededFormat = Formats.FIRST;

  /** By a token's hash. Null until this node knows the workers' tokens. */
  volatile @Nullable Function<String, TokenStanding> workerTokens;

  /** One for each secret in this node's config that workers may link with. */
  volatile List<Credential> workerSecrets = List.of();

  LinkTerms(Peer self, String token) {
    if (WorkerToken.isIn(token)) {
      var held = WorkerToken.parse(token);
      hello = new Hello(self, held.hash());
      own = held.keys();
    } else {
      hello = new Hello(self, "");
      own = new ClusterTokens(token);
    }
  }

  LinkTerms(Hello hello, Credential own) {
    this.hello = hello;
    this.own = own;
  }

  /** Null until this node knows. */
  @Nullable TokenStanding standingOf(String tokenHash) {
    Function<String, TokenStanding> known = workerTokens;
    return known == null ? null : known.apply(tokenHash);
  }
}
