/**
 * MCP servers as tools. The official SDK speaks the protocol, over the same HTTP client as every
 * other call, so the same promises hold. Nothing here is loaded until an MCP tool is called.
 */
@NullMarked
package dev.forkline.worker.mcp;

import org.jspecify.annotations.NullMarked;
