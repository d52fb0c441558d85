/**
 * The pure part of a worker, and what it and a coordinator say on their link.
 *
 * <p>Whatever is lost, late, doubled or overtaken, an attempt at a write is sent at most once and
 * never after its deadline, and one that was sent is never reported as not sent.
 */
@NullMarked
package dev.forkline.core.worker;

import org.jspecify.annotations.NullMarked;
