import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";

import { PACKAGE_DIRECTORY } from "./support/apps.js";

const SOURCE_DIRECTORY = new URL("../../sorrel-client/src/", import.meta.url);

/** The calls that docs/web.md lists as options of another call, or as absent. */
const UNMATCHED_CALLS = [
  "addRestrictedDevice",
  "exportToDirectory",
  "forceLeaveGroup",
  "forceRemoveDevice",
  "fromDirectory",
  "resume",
  "sendBatchWithOptions",
  "sendWithOptions",
  "startSend",
  "startSendWithOptions",
  "suspend",
  "withLowMemory",
  "withTimeLimit",
];

test("the package has every call of the Rust client", async () => {
  const { Client } = await import(pathToFileURL(join(PACKAGE_DIRECTORY, "dist/node/index.js")).href);
  const moduleNames = readdirSync(new URL("client/", SOURCE_DIRECTORY)).filter((name) => name.endsWith(".rs"));
  const source = ["client.rs", ...moduleNames.map((name) => `client/${name}`)]
    .map((path) => readFileSync(new URL(path, SOURCE_DIRECTORY), "utf8"))
    .join("");
  const callNames = [...source.matchAll(/pub (?:async )?fn (\w+)/g)].map(([, name = ""]) =>
    name.replace(/_(\w)/g, (_, letter) => letter.toUpperCase()),
  );
  const unmatchedNames = callNames.filter((name) => !(name in Client || name in Client.prototype));
  assert.deepEqual(unmatchedNames.sort(), UNMATCHED_CALLS);
});
