/**
 * Serves a table of routes. No handler runs before the token has been checked against its route,
 * and no client can hold memory or a connection past {@link dev.forkline.api.http.ApiLimits}.
 */
@NullMarked
package dev.forkline.api.http;

import org.jspecify.annotations.NullMarked;
