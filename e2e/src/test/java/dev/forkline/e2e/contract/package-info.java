/**
 * What clients, tool servers and test rigs may rely on, checked from outside on real processes. The
 * names and shapes here are public: a change that breaks one of these tests breaks somebody's
 * program. A test may put a lower bound on a time, never an upper one.
 */
@NullMarked
package dev.forkline.e2e.contract;

import org.jspecify.annotations.NullMarked;
