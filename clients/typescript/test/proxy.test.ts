// The client behind a web proxy.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { type AddressInfo, connect } from "node:net";
import { test } from "node:test";
import { stringify } from "../src/index.js";
import { parseAddress } from "../src/profile.js";
import { proxyFor } from "../src/proxy.js";
import { Cluster, openClient } from "./cluster.js";

test("NO_PROXY and loopback are dialed directly", () => {
  const environment = { https_proxy: "proxy.invalid:3128", NO_PROXY: ".near.invalid, 192.0.2.0/24" };
  for (const address of ["node.invalid:1", "notnear.invalid:1", "198.51.100.1:1"]) {
    assert.equal(proxyFor(address, environment)?.origin, "http://proxy.invalid:3128");
  }
  for (const address of ["node.near.invalid:1", "192.0.2.7:1", "127.0.0.1:1", "localhost:1", "[::1]:1"]) {
    assert.equal(proxyFor(address, environment), undefined);
  }
  assert.throws(() => proxyFor("node.invalid:1", { HTTPS_PROXY: "http://[" }));
});

test("a commit goes through the proxy, which alone knows the node's name", async (t) => {
  const cluster = new Cluster();
  await cluster.start("--nodes", "1", "--anchors", "1");
  t.after(() => cluster.stop());
  const proxy = createServer().on("connect", ({ url = "", headers }, caller) => {
    caller.on("error", () => caller.destroy());
    if (headers["proxy-authorization"] !== `Basic ${Buffer.from("site:s3cret").toString("base64")}`) {
      caller.end("HTTP/1.1 407 Who are you\r\n\r\n");
      return;
    }
    const node = connect(parseAddress(url).port, "127.0.0.1").on("error", () => caller.destroy());
    caller.write("HTTP/1.1 200 OK\r\n\r\n");
    caller.pipe(node).pipe(caller);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => proxy.close());
  const at = `127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  const profile = cluster.profileWith({ addresses: cluster.table.addresses.map((a) => a.replace("127.0.0.1", "cluster.invalid")) });

  Object.assign(process.env, { HTTPS_PROXY: `http://site:wrong@${at}`, NO_PROXY: "", no_proxy: "" });
  await assert.rejects((await openClient(t, profile)).get("app/config", { timeoutMs: 3000 }), /answered 407/);
  process.env.HTTPS_PROXY = `http://site:s3cret@${at}`;
  const verdict = await (await openClient(t, profile)).commit("app/config", Buffer.from("one"));
  assert.equal(verdict.outcome, "committed", stringify(verdict));
});
