// A page in Chromium and a Node process, behind one interface.

import { execFileSync, fork } from "node:child_process";
import { once } from "node:events";
import { readlinkSync } from "node:fs";
import { join } from "node:path";

import { chromium } from "playwright-core";

import { serveFiles } from "../../example/file_server.js";

const APP_DIRECTORY = /** @type {string} */ (process.env.SORREL_APP_DIRECTORY);
export const PACKAGE_DIRECTORY = join(APP_DIRECTORY, "node_modules/sorrel");

/**
 * What a function of a test sees in the page or the process.
 * @typedef {object} AppState
 * @property {typeof import("../../dist/browser/index.js").Client} Client
 * @property {import("../../dist/browser/index.js").Client} client
 * @property {import("../../dist/types.js").ClientOptions} options What the platform requires.
 * @property {any} pending For a promise or a list that a later function reads.
 */

/**
 * @typedef {object} App
 * @property {<A, R>(operation: (app: AppState, argument: A) => R, argument?: A) => Promise<Awaited<R>>} run
 * @property {string} location The first argument of `Client.open`.
 * @property {() => Promise<void>} kill Ends the process or the whole browser with SIGKILL.
 */

/** @typedef {(context: import("node:test").TestContext, directory: string) => Promise<App>} AppStarter */

/**
 * @param {import("node:test").TestContext} context
 * @param {string} directory
 * @param {import("node:child_process").ForkOptions} options
 * @returns {Promise<App>}
 */
export async function startNodeApp(context, directory, options = {}) {
  const child = fork(join(APP_DIRECTORY, "main.mjs"), { serialization: "advanced", execArgv: [], ...options });
  const exit = once(child, "exit");
  /** @type {Map<number, (reply: { value?: any, error?: string }) => void>} */
  const replies = new Map();
  child.on("message", (/** @type {any} */ reply) => replies.get(reply.id)?.(reply));
  child.on("exit", () => {
    for (const handleReply of replies.values()) handleReply({ error: "the app has exited" });
  });
  const kill = async () => {
    child.kill("SIGKILL");
    await exit;
  };
  context.after(kill);
  return {
    location: join(directory, "web-device"),
    run: (operation, argument) =>
      new Promise((resolve, reject) => {
        replies.set(replies.size, ({ value, error }) => (error ? reject(new Error(error)) : resolve(value)));
        child.send({ id: replies.size - 1, source: String(operation), argument });
      }),
    kill,
  };
}

const PAGES = new Map([
  ["/test.html", '<!doctype html><script type="module" src="test.js"></script>'],
  ["/test.js", 'import { Client } from "./dist/browser/index.js"; globalThis.app = { Client, options: {} };'],
  ["/worker.js", 'import { Client } from "./dist/browser/index.js"; await Client.open("notes"); postMessage(0);'],
]);

/** Serves the package and the tests' page from a new origin. */
export async function startSite() {
  const site = await serveFiles(PACKAGE_DIRECTORY, PAGES, 0);
  site.server.unref();
  return site;
}

// Storage belongs to an origin, so every start of a browser uses the same port.
export const ORIGIN = (await startSite()).origin;

/**
 * Starts Chromium with a profile in `directory`. It can resolve only loopback and `relay.test`.
 * @param {import("node:test").TestContext} context
 * @param {string} directory
 * @param {string[]} options
 */
export async function startBrowser(context, directory, options = []) {
  const profile = join(directory, "profile");
  const browser = await chromium.launchPersistentContext(profile, {
    executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--host-resolver-rules=MAP relay.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
      ...options,
    ],
    // Users have that cache.
    ignoreDefaultArgs: ["--disable-back-forward-cache"],
    timeout: 0,
  });
  // Each test has one timeout.
  browser.setDefaultTimeout(0);
  context.after(() => browser.close());
  const kill = async () => {
    const closing = new Promise((resolve) => browser.once("close", resolve));
    // The profile's lock names the browser that this call has started, which leads its own process group.
    process.kill(-Number(readlinkSync(join(profile, "SingletonLock")).split("-").at(-1)), "SIGKILL");
    await closing;
  };
  const openTab = async (origin = ORIGIN) => {
    const page = await browser.newPage();
    await page.goto(`${origin}/test.html`);
    const state = await page.evaluateHandle("app");
    /** @type {App["run"]} */
    const run = (operation, argument) => state.evaluate(/** @type {any} */ (operation), argument);
    return { location: "notes", run, kill, page };
  };
  return { browser, openTab };
}

/** @type {AppStarter} */
export async function startBrowserApp(context, directory) {
  return (await startBrowser(context, directory)).openTab();
}
