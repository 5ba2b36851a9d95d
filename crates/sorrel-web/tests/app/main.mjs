// A Node app that has installed the package. It runs the functions that its test sends.

import { Client } from "sorrel";

const app = { Client, options: { storageKey: new Uint8Array(32).fill(7) } };

process.on("disconnect", () => process.exit());
process.on("message", async (message) => {
  const { id, source, argument } = /** @type {{ id: number, source: string, argument: unknown }} */ (message);
  try {
    process.send?.({ id, value: await new Function(`return ${source}`)()(app, argument) });
  } catch (error) {
    process.send?.({ id, error: String(error) });
  }
});
