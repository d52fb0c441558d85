package dev.forkline.bench.workload;

import java.util.Map;

/** What a workflow asks a tool. */
public record Call(String workflow, String tool, Map<String, Object> args) {}
