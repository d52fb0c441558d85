/**
 * Data that a release has written must open in every later one. Each directory under {@code
 * src/test/resources/formats} was written by {@link dev.forkline.e2e.format.FixtureWriter}, and is
 * never changed once its format has been released.
 */
@NullMarked
package dev.forkline.e2e.format;

import org.jspecify.annotations.NullMarked;
