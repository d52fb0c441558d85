/**
 * Proves to tools who calls, with OAuth tokens and AWS signatures. Both are made before a request
 * leaves, so neither ever causes one to be sent again. Their libraries load only when needed.
 */
@NullMarked
package dev.forkline.worker.auth;

import org.jspecify.annotations.NullMarked;
