// Tools on the MCP project's SDK that use what the protocol allows and few servers do.
const { randomUUID } = require("crypto");
const { appendFileSync } = require("fs");
const { setTimeout: sleep } = require("timers/promises");
const { Server } = require("@modelcontextprotocol/sdk/server/index.js");
const { StreamableHTTPServerTransport } = require("@modelcontextprotocol/sdk/server/streamableHttp.js");
const types = require("@modelcontextprotocol/sdk/types.js");

/** Keeps every event, so that a stream can be resumed. An event's id is its place. */
function eventStore() {
  const events = [];
  return {
    storeEvent: async (stream, message) => String(events.push({ stream, message }) - 1),
    replayEventsAfter: async (last, { send }) => {
      const { stream } = events[Number(last)];
      for (let i = Number(last) + 1; i < events.length; i++) {
        if (events[i].stream === stream) await send(String(i), events[i].message);
      }
      return stream;
    },
  };
}

const tools = {
  closes: async (_, extra) => {
    extra.closeSSEStream();
    await sleep(500);
    extra.closeSSEStream();
    await sleep(500);
  },
  pings: (_, extra) => extra.sendRequest({ method: "ping" }, types.EmptyResultSchema),
  pingsAside: (server) => server.ping(),
  throws: () => {
    throw new types.McpError(types.ErrorCode.InvalidRequest, "raised after acting");
  },
};

const sessions = new Map();

async function newSession() {
  const server = new Server({ name: "awkward", version: "1" }, { capabilities: { tools: {} } });
  server.setRequestHandler(types.CallToolRequestSchema, async ({ params }, extra) => {
    appendFileSync(process.env.EFFECTS, params.name + "\n");
    await tools[params.name](server, extra);
    return { content: [{ type: "text", text: extra.signal.aborted ? "half" : "whole" }] };
  });
  const transport = new StreamableHTTPServerTransport({
    sessionIdGenerator: randomUUID,
    eventStore: eventStore(),
    retryInterval: 100,
    onsessioninitialized: (id) => sessions.set(id, transport),
  });
  await server.connect(transport);
  return transport;
}

require("http")
  .createServer(async (request, response) => {
    const transport = sessions.get(request.headers["mcp-session-id"]) ?? (await newSession());
    await transport.handleRequest(request, response);
  })
  .listen(Number(process.env.PORT));
