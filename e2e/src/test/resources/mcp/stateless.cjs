// A server on the MCP project's SDK that speaks only the revision with no handshake.
const { appendFileSync } = require("fs");
const { createServer } = require("http");
const { toNodeHandler } = require("@modelcontextprotocol/node");
const { McpServer, createMcpHandler, fromJsonSchema } = require("@modelcontextprotocol/server");
const { serveStdio } = require("@modelcontextprotocol/server/stdio");

function catalog() {
  const server = new McpServer({ name: "catalog", version: "1" });
  const inputSchema = fromJsonSchema({
    type: "object",
    properties: { site: { type: "string", "x-mcp-header": "Site" } },
  });
  server.registerTool("owners", { inputSchema }, ({ site }) => ({ content: [], structuredContent: [`team of ${site}`] }));
  server.registerTool("page", { inputSchema }, ({ site }) => {
    appendFileSync(process.env.EFFECTS, `${site}\n`);
    return { content: [{ type: "text", text: "paged" }] };
  });
  return server;
}

if (process.env.PORT) {
  createServer(toNodeHandler(createMcpHandler(catalog, { legacy: "reject" }))).listen(Number(process.env.PORT));
} else {
  serveStdio(catalog, { legacy: "reject" });
}
