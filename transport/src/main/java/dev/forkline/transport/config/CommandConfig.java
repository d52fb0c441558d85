package dev.forkline.transport.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A program that a machine's owner lets a pool's tools run.
 *
 * @param words the program and its arguments, from {@code run} or {@code mcp}
 * @param failed the exit codes which say that nothing happened
 * @param mcpTools those that may be called, or null if it is no MCP server
 * @param environment beside what it inherits from the worker
 */
public record CommandConfig(
    boolean writes,
    List<String> words,
    Path directory,
    Set<Integer> failed,
    @Nullable Set<String> mcpTools,
    Map<String, String> environment,
    int atOnce) {}
