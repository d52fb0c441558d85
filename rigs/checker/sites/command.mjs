// A customer's script. It hands its call to the tool at the given address, so that the record shows what it was given.
import { text } from "node:stream/consumers";

const { FORKLINE_WORKFLOW, FORKLINE_STEP, FORKLINE_IDEMPOTENCY_KEY, SITE } = process.env;
const reply = await fetch(process.argv[2], {
  method: "POST",
  body: (await text(process.stdin)).trim(),
  headers: {
    "forkline-workflow": FORKLINE_WORKFLOW,
    "forkline-step": FORKLINE_STEP,
    ...(FORKLINE_IDEMPOTENCY_KEY && { "idempotency-key": `"${FORKLINE_IDEMPOTENCY_KEY}"` }),
    "x-site": SITE,
    "x-variables": Object.keys(process.env)
      .filter((name) => name.startsWith("FORKLINE_"))
      .join(),
  },
});
console.log(await reply.text());
process.exit({ 200: 0, 400: 5 }[reply.status] ?? 1);
