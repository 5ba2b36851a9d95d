// Serves files on a loopback port.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname, join } from "node:path";

const CONTENT_TYPES = new Map([
  [".css", "text/css"],
  [".html", "text/html"],
  [".js", "text/javascript"],
  [".json", "application/json"],
  [".wasm", "application/wasm"],
]);

/** The least that the package needs. A deployment lists its gateways instead of the schemes. */
const SECURITY_POLICY = "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' ws: wss:";

/**
 * Serves the files of `example/` and `dist/` below `root`, and each text of `pages` at its path.
 * @param {string} root
 * @param {Map<string, string>} pages
 * @param {number} port
 */
export async function serveFiles(root, pages, port) {
  const server = createServer(async (request, response) => {
    const [path = ""] = (request.url ?? "").split("?");
    if (path === "/") return response.writeHead(302, { Location: "/example/index.html" }).end();
    // Another site's name that resolves to this address must not read the relay URL.
    const isLocal = /^(localhost|127\.0\.0\.1):\d+$/.test(request.headers.host ?? "");
    const isFile = /^\/(dist|example)(\/\w+)+\.\w+$/.test(path);
    const body = pages.get(path) ?? (isFile && (await readFile(join(root, path)).catch(() => false)));
    if (!body || !isLocal) return response.writeHead(404).end();
    const contentType = CONTENT_TYPES.get(extname(path)) ?? "text/plain";
    response.writeHead(200, { "Content-Type": contentType, "Content-Security-Policy": SECURITY_POLICY }).end(body);
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  const address = /** @type {import("node:net").AddressInfo} */ (server.address());
  return { server, origin: `http://127.0.0.1:${address.port}` };
}
