package dev.forkline.worker.http;

import dev.forkline.runbook.tool.Request;

/**
 * A request to send. Times are on the worker's clock.
 *
 * @param sendBy no byte leaves after this
 * @param timeoutAt when to stop waiting, for the connection and the reply together
 */
public record Order(Origin origin, Request request, boolean write, long sendBy, long timeoutAt) {}
