// Starts a local relay, a command-line device and the chat's page.
// Usage: node serve.js [--dir DIRECTORY] [--port PORT]

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { existsSync } from "node:fs";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

import { serveFiles } from "./file_server.js";
import { EXECUTABLE, startRelay } from "./local_relay.js";

const packageDirectory = fileURLToPath(new URL("..", import.meta.url));
const { values } = parseArgs({ options: { dir: { type: "string" }, port: { type: "string" } } });
const directory = resolve(values.dir ?? join(packageDirectory, "../../target/web-example"));
const deviceDirectory = join(directory, "terminal");

/** @param {Error} error */
function exitWithError(error) {
  console.error(`error: ${error.message}`);
  return process.exit(1);
}

const pages = new Map();
const { origin } = await serveFiles(packageDirectory, pages, Number(values.port ?? 8080)).catch(exitWithError);
const relay = await startRelay(join(directory, "relay")).catch(exitWithError);
for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => relay.stop().then(() => process.exit()));
const { url, web_url: relayUrl } = relay.manifest;
if (!existsSync(deviceDirectory)) {
  execFileSync(EXECUTABLE, ["device", "create", "--dir", deviceDirectory, "--relay", url, "--name", "Terminal"]);
}

/** @param {string} word */
const quoteWord = (word) => (/^[\w./-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);
/** @param {string} name */
const formatCommand = (name) => `${quoteWord(EXECUTABLE)} device ${name} --dir ${quoteWord(deviceDirectory)}`;

// A browser keeps one device for each relay.
const storageName = `chat-${createHash("sha256").update(url).digest("hex").slice(0, 16)}`;
const commands = { addCommand: formatCommand("add"), syncCommand: formatCommand("recv") };
pages.set("/example/config.json", JSON.stringify({ storageName, relayUrl, ...commands }));
console.log(`Open ${origin}/example/index.html, and run the command that it shows. Then:
  echo hello | ${formatCommand("send")}
  ${formatCommand("recv")} --follow`);
