package dev.forkline.transport.config;

import dev.forkline.runbook.tool.HostPattern;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the owner of a pool's worker has set. No coordinator can change any of it.
 *
 * @param connect addresses of the API, each with any path that a load balancer puts before it
 * @param ca from {@code tls.ca}; null to trust the authorities that the JVM does
 * @param allow the only hosts that tools may call
 * @param commands the only programs that they may run, by name
 */
public record PoolConfig(
    List<URI> connect,
    @Nullable Path ca,
    List<HostPattern> allow,
    Map<String, CommandConfig> commands) {}
