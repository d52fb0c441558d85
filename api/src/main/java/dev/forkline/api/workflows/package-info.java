/**
 * The routes that start, show and steer workflows. Every view is built from a leader's committed
 * state, which holds no guessed value.
 */
@NullMarked
package dev.forkline.api.workflows;

import org.jspecify.annotations.NullMarked;
