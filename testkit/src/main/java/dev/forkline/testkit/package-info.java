/** What the tests of several modules share. It imports none of the product, and is not shipped. */
@NullMarked
package dev.forkline.testkit;

import org.jspecify.annotations.NullMarked;
