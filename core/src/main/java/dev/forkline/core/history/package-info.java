/**
 * How a workflow's values get into a store and out of it. A large value is stored in pieces beside
 * its record, which holds only a stand-in. So a record is always cheap to read, to keep and to
 * send, and a value is read when it is needed. It may import {@code state}, {@code protocol} and
 * {@code codec}.
 */
@NullMarked
package dev.forkline.core.history;

import org.jspecify.annotations.NullMarked;
