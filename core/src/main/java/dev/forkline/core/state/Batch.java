package dev.forkline.core.state;

import java.util.List;

/** One log entry. Its facts are stored atomically. An empty one only proves who leads. */
public record Batch(List<Fact> facts) {}
