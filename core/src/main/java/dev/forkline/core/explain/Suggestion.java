package dev.forkline.core.explain;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change that a runbook's author could make, and what it would save by itself.
 *
 * @param kind the field to use, or {@code move_up}
 * @param savesMillis of the whole wait; null unless a cluster has timed the steps
 * @param savesCalls in its place, the calls that no longer follow each other
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Suggestion(
    String kind,
    List<String> steps,
    String text,
    @JsonProperty("saves_ms") @Nullable Long savesMillis,
    @JsonProperty("saves_calls") @Nullable Long savesCalls) {

  /** In whichever unit it has, or 0 if it is not known. */
  long saves() {
    return savesMillis != null ? savesMillis : savesCalls != null ? savesCalls : 0;
  }
}
