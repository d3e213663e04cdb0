// The client behind a load balancer, or an ingress.
import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { type TestContext, test } from "node:test";
import { stringify } from "../src/index.js";
import { parseAddress } from "../src/profile.js";
import { Cluster, openClient } from "./cluster.js";

/** Returns a profile that leads to the cluster by the name localhost. `route` sees each TLS hello, and says what to send before it, or nothing to refuse it. */
async function behind(t: TestContext, route: (hello: Buffer) => string | undefined): Promise<string> {
  const cluster = new Cluster();
  await cluster.start("--nodes", "1", "--anchors", "1");
  t.after(() => cluster.stop());
  const balancer = createServer((caller) => {
    caller.on("error", () => caller.destroy());
    caller.once("data", (hello: Buffer) => {
      const header = route(hello);
      if (header === undefined) {
        caller.destroy();
        return;
      }
      const node = connect(parseAddress(cluster.table.addresses[0] ?? "")).on("error", () => caller.destroy());
      node.write(Buffer.concat([Buffer.from(header), hello]));
      caller.pipe(node).pipe(caller);
    });
  });
  await once(balancer.listen(0, "127.0.0.1"), "listening");
  t.after(() => balancer.close());
  return cluster.profileWith({ addresses: [`localhost:${(balancer.address() as AddressInfo).port}`] });
}

test("a commit passes an ingress that routes by the server name", async (t) => {
  const profile = await behind(t, (hello) => (hello.includes("localhost") ? "" : undefined));
  const verdict = await (await openClient(t, profile)).commit("app/config", Buffer.from("one"), { timeoutMs: 10_000 });
  assert.equal(verdict.outcome, "committed", stringify(verdict));
});

test("the error names a PROXY header", async (t) => {
  const profile = await behind(t, () => "PROXY UNKNOWN\r\n");
  await assert.rejects((await openClient(t, profile)).get("app/config", { timeoutMs: 3000 }), /PROXY header/);
});
