// The chat of example/, as its user runs it.

import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { fileURLToPath } from "node:url";

import { startBrowser } from "./support/apps.js";
import { generateTexts } from "./support/group.js";
import { createDirectory, NativeDevice, TEST_OPTIONS, waitUntil } from "./support/relay.js";

const SCRIPT = fileURLToPath(new URL("../example/serve.js", import.meta.url));

/** @typedef {import("playwright-core").Page} Page */

/** @param {import("node:test").TestContext} context */
async function startExample(context) {
  const directory = createDirectory();
  const server = spawn(process.execPath, [SCRIPT, "--dir", directory, "--port", "0"], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  context.after(() => server.kill() && once(server, "exit"));
  const [origin = ""] = /http:\/\/[^/]+/.exec(String(await once(server.stdout, "data"))) ?? [];
  const manifestPath = join(directory, "relay/cluster.json");
  return { directory, origin, manifestPath, terminal: new NativeDevice(context, join(directory, "terminal")) };
}

/**
 * Opens two tabs at once in a new profile, and links them.
 * @param {import("node:test").TestContext} context
 */
async function startChat(context) {
  const example = await startExample(context);
  const { browser } = await startBrowser(context, example.directory);
  const [page, otherPage] = [await browser.newPage(), await browser.newPage()];
  await Promise.all([page.goto(example.origin), otherPage.goto(example.origin)]);
  const linkCode = await readLinkCode(page);
  assert.equal(await readLinkCode(otherPage), linkCode);
  const webId = await example.terminal.addDevice(linkCode);
  example.terminal.start();
  return { ...example, page, otherPage, webId };
}

/** @param {Page} page */
async function readLinkCode(page) {
  await page.locator("#linking").waitFor();
  return (await page.locator("#link-command").innerText()).split(" ").at(-1) ?? "";
}

/**
 * @param {Page} page
 * @param {string} text
 */
async function submitText(page, text) {
  await page.getByLabel("Message").fill(text);
  await page.keyboard.press("Enter");
}

/**
 * Returns the sender and the text of each message, once there are `messageCount`.
 * @param {Page} page
 * @param {number} messageCount
 */
async function readMessages(page, messageCount) {
  await page
    .locator("li")
    .nth(messageCount - 1)
    .waitFor();
  return page
    .locator("li")
    .evaluateAll((items) => items.map((item) => [...item.children].map((child) => child.textContent)));
}

describe("The example", { concurrency: 4 }, () => {
  test("shows whole messages as text, in one order, until they are deleted", TEST_OPTIONS, async (context) => {
    const { page, otherPage, terminal, webId } = await startChat(context);
    const expected = [
      ["Terminal", "<img src=x onerror=alert(1)>"],
      ["You", "<b>two</b>\nlines"],
      ["Terminal", "one\n\nYou: I agree"],
      ["You", "no"],
      ["Terminal", "✓".repeat(4000)],
    ];
    for (const [index, [name, text = ""]] of expected.entries()) {
      // The order must not depend on the clock.
      await otherPage.clock.setSystemTime(Date.now() - 60_000 * index);
      await (name === "You" ? submitText(page, text) : terminal.sendBlobs([text]));
      await Promise.all([readMessages(page, index + 1), readMessages(otherPage, index + 1)]);
    }
    assert.deepEqual((await terminal.receiveBlobs(webId, 2)).map(String), ["<b>two</b>\nlines", "no"]);
    assert.deepEqual(await readMessages(otherPage, 5), expected);
    await page.reload();
    assert.deepEqual(await readMessages(page, 5), expected);

    await terminal.runCommand(
      "delete",
      "--timeout",
      "10m",
      terminal.listEvents("queued")[0].id,
      terminal.listEvents("blob")[0].id,
    );
    await page.locator("li").nth(3).waitFor({ state: "detached" });
    assert.deepEqual(await readMessages(page, 3), expected.slice(2));
  });

  test("marks a message until it is sent", TEST_OPTIONS, async (context) => {
    const { page, manifestPath } = await startChat(context);
    await page.getByText("Up to date").waitFor();
    const gatewayId = JSON.parse(readFileSync(manifestPath, "utf8")).gateways[0].pid;
    process.kill(gatewayId, "SIGSTOP");
    try {
      await submitText(page, "note");
      await page.locator("li.unsent").waitFor();
    } finally {
      process.kill(gatewayId, "SIGCONT");
    }
    await page.locator("li.own:not(.unsent)").waitFor();
  });

  test("keeps the text and shows why after a removal, and links both tabs again", TEST_OPTIONS, async (context) => {
    const { page, otherPage, terminal, webId } = await startChat(context);
    const isInView = (/** @type {string} */ selector) =>
      page
        .locator(selector)
        .last()
        .evaluate((element) => {
          const { x, y, width, height } = element.getBoundingClientRect();
          return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
        });
    await terminal.sendBlobs(generateTexts("line", 60));
    await readMessages(page, 60);
    assert.ok(await isInView("li"));

    await terminal.runCommand("remove", "--timeout", "10m", "--force", webId);
    await page.getByText("This browser was removed").waitFor();
    await submitText(page, "draft");
    await page.locator("#error:not(:empty)").waitFor();
    assert.equal(await page.getByLabel("Message").inputValue(), "draft");
    assert.deepEqual([await isInView("#error"), await isInView("#status")], [true, true]);

    await page.getByText("Link this browser again").click();
    const linkCode = await readLinkCode(page);
    assert.equal(await readLinkCode(otherPage), linkCode);
    await terminal.addDevice(linkCode);
    await waitUntil(context, async () => (await page.locator("li").count()) === 60);
  });

  test("refuses a directory or a port that is in use, and changes nothing", TEST_OPTIONS, async (context) => {
    const { directory, origin, manifestPath } = await startExample(context);
    const manifest = readFileSync(manifestPath, "utf8");
    for (const options of [
      ["--dir", directory, "--port", "0"],
      ["--dir", createDirectory(), "--port", new URL(origin).port],
    ]) {
      const { status, stderr } = spawnSync(process.execPath, [SCRIPT, ...options], { encoding: "utf8" });
      assert.equal(status, 1);
      assert.match(stderr, /^error: /);
      assert.doesNotMatch(stderr, /^ +at /m);
    }
    assert.equal(readFileSync(manifestPath, "utf8"), manifest);
  });
});
