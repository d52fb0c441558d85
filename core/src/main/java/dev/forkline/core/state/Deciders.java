package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.model.ApprovalTerms;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who may decide an approval, of those who have the role.
 *
 * @param groups they must be in one of these, unless there are none
 * @param barred names
 */
@Since(Formats.SIXTH)
public record Deciders(List<String> groups, List<String> barred) {
  /** Null if anyone may. */
  public static @Nullable Deciders of(ApprovalTerms terms, Submission workflow) {
    return terms.approvers().isEmpty() && !terms.notStarter()
        ? null
        : new Deciders(terms.approvers(), terms.notStarter() ? workflow.starters() : List.of());
  }

  /** Why somebody who is in these groups may not, or null if they may. */
  public @Nullable String objection(String name, Collection<String> memberOf) {
    if (barred.stream().anyMatch(starter -> PersonNames.mayBeTheSame(name, starter))) {
      return name + " started or resumed this workflow, so somebody else must decide.";
    }
    return groups.isEmpty() || !Collections.disjoint(groups, memberOf)
        ? null
        : "Only a person in one of the groups %s may decide this, and %s is in none of them."
            .formatted(groups, name);
  }
}
