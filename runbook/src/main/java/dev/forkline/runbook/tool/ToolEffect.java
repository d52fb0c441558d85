package dev.forkline.runbook.tool;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What calling a tool does to the world, and so how early it may be called. */
public enum ToolEffect {
  /** Harmless with any arguments, so it may be asked on a guess. */
  READ("read"),
  /** Harmless, but asked only when every earlier step is confirmed. */
  LIVE_READ("live-read"),
  /** Changes the world, so it is held until every earlier step is committed. */
  WRITE("write");

  private final String word;

  ToolEffect(String word) {
    this.word = word;
  }

  /** The effect that a word names, or null. */
  public static @Nullable ToolEffect named(@Nullable String word) {
    return Stream.of(values()).filter(each -> each.word.equals(word)).findAny().orElse(null);
  }

  /** The effect as a tool's definition spells it. */
  public String word() {
    return word;
  }
}
