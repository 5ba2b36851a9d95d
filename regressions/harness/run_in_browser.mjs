// Prints the result of a function, which gets the npm package in a page, and then kills the browser.
// Usage: node run_in_browser.mjs PACKAGE_DIRECTORY PROFILE_DIRECTORY FUNCTION [QUOTA_BYTES]

import { execFileSync } from "node:child_process";
import { readlinkSync } from "node:fs";
import { createRequire } from "node:module";

const [packageDirectory, profile, operation, quotaBytes] = process.argv.slice(2);
const { chromium } = createRequire(`${packageDirectory}/package.json`)("playwright-core");
const { serveFiles } = await import(`${packageDirectory}/example/file_server.js`);

// Storage belongs to an origin, and the test has its own network namespace.
const { origin } = await serveFiles(packageDirectory, new Map([["/test.html", "<!doctype html>"]]), 8080);
const browser = await chromium.launchPersistentContext(profile, {
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
  timeout: 0,
});
browser.setDefaultTimeout(0);
const page = await browser.newPage();
await page.goto(`${origin}/test.html`);
if (quotaBytes) {
  const tools = await browser.newCDPSession(page);
  await tools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: Number(quotaBytes) });
}
console.log(
  await page.evaluate(`import("/dist/browser/index.js").then(${operation}).catch((error) => error.kind ?? error)`),
);
// The profile's lock names the browser, which leads its own process group.
process.kill(-Number(readlinkSync(`${profile}/SingletonLock`).split("-").at(-1)), "SIGKILL");
process.exit();
