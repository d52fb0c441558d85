/**
 * A Java client for Forkline's HTTP API. It needs only the JDK and Jackson.
 *
 * <p>It moves on to another node when one fails, and repeats a request whose outcome is unknown
 * only where a repeat can have no second effect.
 */
@NullMarked
package dev.forkline.client;

import org.jspecify.annotations.NullMarked;
