package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.file.DefinitionId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives the definitions of one apply to an owner.
 *
 * @param takeFrom the only other owner whose they may be now
 * @param holdings the {@link Namespace#holdingsOf} that the sender saw
 */
@Since(Formats.SIXTH)
public record Claim(String owner, @Nullable String takeFrom, String holdings) {
  Namespace applyTo(Namespace in, Set<DefinitionId> applied) {
    List<String> foreign =
        adopted(in, applied).stream()
            .filter(id -> in.ownerOf(id) != null && !Objects.equals(in.ownerOf(id), takeFrom))
            .map(id -> id + " belongs to " + in.ownerOf(id))
            .toList();
    if (!foreign.isEmpty()) {
      throw Refusal.conflict(
          "Owner %s cannot apply these: %s. Rename yours, or take them over with take_from."
              .formatted(owner, Definitions.some(foreign)));
    }
    if (!in.holdingsOf(owner, applied).equals(holdings)) {
      throw new Refusal(Verdict.Cause.STALE, "This owner's definitions have just changed.");
    }
    Map<String, String> owners = Copies.of(in.owners());
    applied.forEach(id -> owners.put(id.toString(), owner));
    return in.with(Copies.of(in.triggers()), owners);
  }

  /** Those of the definitions that exist, and are not the owner's yet. */
  public List<DefinitionId> adopted(Namespace in, Set<DefinitionId> applied) {
    return applied.stream()
        .filter(id -> in.current(id) != null && !owner.equals(in.ownerOf(id)))
        .toList();
  }
}
