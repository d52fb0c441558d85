package dev.forkline.runbook.file;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a namespace has stored, for documents to be read beside. Each function gives null for a name
 * that it does not have.
 */
public record Surroundings(
    Map<String, ToolEffect> effects,
    Function<String, @Nullable Tool> tools,
    Function<String, @Nullable Json> runbooks) {}
