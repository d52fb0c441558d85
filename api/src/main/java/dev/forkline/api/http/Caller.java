package dev.forkline.api.http;

import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.core.state.PersonNames;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Who has sent a request: a token, or a person who has signed in.
 *
 * @param name what workflows and the audit trail record
 * @param groups a person's, whether or not they have a grant. A token is in none.
 * @param rights the token itself, or the person's grants that hold at the request's path; not empty
 */
public record Caller(String name, Set<String> groups, List<Token> rights) {
  private static final Comparator<Token> BY_POWER =
      Comparator.comparing((Token right) -> right.role() == Role.ADMIN)
          .thenComparing(right -> right.role() == Role.DEPLOY)
          .thenComparing(right -> right.namespace() == null);

  static Caller of(Token token) {
    return new Caller(token.name(), Set.of(), List.of(token));
  }

  public boolean isPerson() {
    return PersonNames.includes(name);
  }

  /** Whether it has this role at the request's path. */
  public boolean may(Role role) {
    for (Token right : rights) {
      if (right.role().includes(role)) {
        return true;
      }
    }
    return false;
  }

  /** The token or grant that lets it change most of the catalog. */
  public Token credential() {
    return rights.size() == 1 ? rights.getFirst() : Collections.max(rights, BY_POWER);
  }
}
