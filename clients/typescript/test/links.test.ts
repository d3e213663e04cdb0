// Links that are thin or silent, and a client's files changing under it.
import assert from "node:assert/strict";
import { randomBytes, sign } from "node:crypto";
import { once } from "node:events";
import { readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { type AddressInfo, connect, createServer } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create, fromBinary } from "@bufbuild/protobuf";
import { type Client, stringify, verify } from "../src/index.js";
import { requestFrame } from "../src/frames.js";
import { CreditSchema, HeadSchema, NodeListSchema, type Request, RequestSchema, Reply_Status as Status } from "../src/gen/client_pb.js";
import { Heads } from "../src/heads.js";
import { Kept } from "../src/kept.js";
import { FIRST_PATIENCE_MS, Patience } from "../src/patience.js";
import { parseAddress } from "../src/profile.js";
import { Trust } from "../src/trust.js";
import { Cluster, newFile, newPath, openClient } from "./cluster.js";
import { Relay, signedState } from "./relay.js";

const cluster = new Cluster();
before(() => cluster.start("--nodes", "1", "--anchors", "1"));
after(() => cluster.stop());

const ONE = Buffer.from("one");
const NO_SUCH_HEAD = create(HeadSchema, { version: 99n });
const NEVER = new Promise(() => undefined);

test("a running client takes up its profile's new addresses", async (t) => {
  const good = readFileSync(join(cluster.directory, "admin.toml"), "utf8");
  const profile = newFile(good.replace(/^addresses = .*$/m, 'addresses = ["127.0.0.1:1"]'));
  const client = await openClient(t, profile);
  await assert.rejects(client.commit("moved", ONE, { timeoutMs: 200 }));
  writeFileSync(profile, good);
  assert.equal((await client.commit("moved", ONE)).outcome, "committed");
});

async function commitsAtLast(client: Client, object: string, timeoutMs: number): Promise<void> {
  const id = await client.newId(object, { timeoutMs }).catch(() => "");
  for (let tries = 0; tries < 40; tries++) {
    const verdict = await client.commit(object, ONE, { timeoutMs, ...(id && { id }) }).catch(() => undefined);
    if (verdict?.outcome === "committed") return;
  }
  assert.fail("no call got a verdict");
}

test("calls with short deadlines leave a connection that has gone silent", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  await client.get("app/silent");
  relay.onRequest = () => NEVER;
  relay.onHello = () => (relay.onRequest = undefined);
  await commitsAtLast(client, "app/silent", 500);
});

test("calls with short deadlines leave a node whose UNAVAILABLE comes too late for them", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  await client.get("app/cut-off");
  relay.onRequest = (request) => request.call.case !== "ping" && sleep(700);
  relay.onReply = (reply, request) => request.call.case !== "ping" && Object.assign(reply, { status: Status.UNAVAILABLE, proofs: [] });
  relay.onHello = () => (relay.onRequest = relay.onReply = undefined);
  await commitsAtLast(client, "app/cut-off", 500);
});

test("a slow upload is sent once", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  let hellos = 0;
  let link: Promise<unknown> = Promise.resolve();
  await client.get("app/upload");
  relay.onHello = () => hellos++;
  relay.onRequest = (request) => (link = link.then(() => sleep(request.call.case === "commit" ? 4000 : 0)));
  assert.equal((await client.commit("app/upload", Buffer.alloc(1 << 20))).outcome, "committed");
  assert.equal(hellos, 0);
});

test("calls that time out behind an upload send nothing", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  const id = await client.newId("app/dead");
  let [commits, stalled] = [0, false];
  const uploading = new Promise<void>((resolve) => {
    relay.onRequest = (request) => {
      if (request.call.case === "commit") [commits, stalled] = [commits + 1, true];
      if (stalled) resolve();
      return stalled && NEVER;
    };
  });
  const first = client.commit("app/dead", Buffer.alloc(1 << 20), { id });
  await uploading;
  for (let tries = 0; tries < 3; tries++) {
    assert.equal((await client.commit("app/dead", Buffer.alloc(1 << 20), { id, timeoutMs: 300 })).outcome, "unknown");
  }
  assert.equal(commits, 1);
  client.close();
  await first;
});

test("a slow download is waited for", async (t) => {
  await cluster.run(["commit", "app/download", newFile(Buffer.alloc(1 << 20))]);
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  let reads = 0;
  await client.get("app/none");
  relay.bytesPerMs = 250;
  relay.onRequest = (request) => request.call.case === "read" && reads++;
  assert.equal((await client.get("app/download")).status, "found");
  assert.equal(reads, 1);
});

test("a download is waited for while one TLS record trickles in", async (t) => {
  await cluster.run(["commit", "app/trickle", newFile(Buffer.alloc(20_000))]);
  const relay = await Relay.start(t, cluster);
  let [dials, slow] = [0, false];
  const link = createServer((client) => {
    dials++;
    const node = connect(parseAddress(relay.address));
    const end = (): void => {
      client.destroy();
      node.destroy();
    };
    t.after(end);
    client.on("error", end).on("close", end).pipe(node);
    void (async () => {
      for await (const data of node as AsyncIterable<Buffer>) {
        for (let at = 0; at < data.length; at += 400) {
          if (slow) await sleep(100);
          client.write(data.subarray(at, at + 400));
        }
      }
    })().then(end, end);
  });
  t.after(() => link.close());
  await once(link.listen(0, "127.0.0.1"), "listening");
  const client = await openClient(t, cluster.profileWith({ addresses: [`127.0.0.1:${(link.address() as AddressInfo).port}`] }));
  await client.get("app/none");
  slow = true;
  assert.equal((await client.get("app/trickle")).status, "found");
  assert.equal(dials, 1);
});

test("a profile may be saved as UTF-16", async (t) => {
  const saved = Buffer.from(`\uFEFF${readFileSync(cluster.profile, "utf8")}`, "utf16le");
  for (const bytes of [saved, Buffer.from(saved).swap16()]) {
    assert.equal((await (await openClient(t, newFile(bytes))).get("app/none")).status, "absent");
  }
});

test("a running client takes up a profile from a new CA", async (t) => {
  const rotated = new Cluster();
  await rotated.start("--nodes", "1", "--anchors", "1");
  t.after(() => rotated.stop());
  const client = await openClient(t, rotated.profile);
  assert.equal((await client.commit("app/a", ONE)).outcome, "committed");
  await rotated.run(["keys", "ca", "rotate"]);
  await rotated.run(["renew", rotated.profile]);
  await rotated.run(["keys", "ca", "retire", "--force"]);
  await rotated.stop();
  await rotated.start();
  assert.equal((await client.commit("app/a", ONE)).outcome, "committed");
});

test("a state directory that is removed is made again", async (t) => {
  const state = newPath();
  const client = await openClient(t, cluster.profile, state);
  rmSync(state, { recursive: true });
  assert.deepEqual(await client.pending(), []);
  assert.equal((await client.commit("app/removed", ONE)).outcome, "committed");
});

test("an intent keeps its ID from being closed on a misspelt object, and is listed even if damaged", async (t) => {
  const [relay, state] = [await Relay.start(t, cluster), newPath()];
  const interrupted = await openClient(t, relay.profile, state);
  const [lost, committing] = [relay.loseVerdicts(), interrupted.commit("app/config", ONE)];
  await lost;
  interrupted.close();
  const { id } = await committing;
  const client = await openClient(t, cluster.profile, state);
  assert.equal((await client.resolve("app/confg", id)).outcome, "unknown");
  assert.equal((await client.resolve("app/created", id, { creation: true })).outcome, "closed");
  // A verdict that the ID already has is told, though its object has no version.
  await cluster.run(["resolve", "app/other", id], 3);
  assert.equal((await client.resolve("app/other", id)).outcome, "closed");

  const file = join(state, readdirSync(state, { recursive: true, encoding: "utf8" }).find((name) => name.endsWith(".intent")) ?? "");
  writeFileSync(file, readFileSync(file).subarray(0, -1));
  assert.deepEqual(await client.pending(), [{ object: "app/config", id, damaged: true }]);
  writeFileSync(file, "");
  assert.deepEqual(await client.pending(), [{ object: "", id, damaged: true }]);
});

test("a rehearsal's verdicts say so, as the Go command's do", async (t) => {
  const [backup, rehearsal] = [newPath(), new Cluster()];
  await cluster.run(["backup", "create", backup]);
  const restore = ["restore", "--rehearsal", "--from", backup, "--dir", rehearsal.directory, "--root-keys", join(cluster.directory, "node-1", "root-keys")];
  const plan = (await cluster.run([...restore, "--json"], 1)).toString();
  await cluster.run([...restore, "--confirm", /after-\w+/.exec(plan)?.[0] ?? ""]);
  t.after(() => rehearsal.stop());
  await rehearsal.start();
  const ca = join(rehearsal.directory, "ca.pem");
  const ours = await (await openClient(t, rehearsal.profile)).commit("app/rehearsed", ONE);
  assert.ok(ours.rehearsal);
  await rehearsal.run(["verify", newFile(stringify(ours)), "--ca", ca]);
  const theirs = await rehearsal.run(["commit", "app/rehearsed", newFile(ONE), "--json"]);
  assert.equal(verify(theirs.toString(), readFileSync(ca, "utf8")).rehearsal, ours.rehearsal);
});

test("an ID whose last attempt is refused is closed", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  relay.onRequest = ({ call }) => call.case === "commit" && call.value.attempt === 1 && Object.assign(call.value, { attempt: 4096, expected: NO_SUCH_HEAD });
  assert.equal((await client.commit("app/attempts", ONE)).outcome, "closed");
});

test("contents that the node has kept are not sent again", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  const contents = randomBytes(20_000);
  const whole: number[] = [];
  relay.onRequest = ({ call }) => {
    if (call.case !== "commit") return;
    if (call.value.ciphertext.length > 0) whole.push(call.value.attempt);
    if (call.value.attempt < 5) call.value.expected = NO_SUCH_HEAD;
  };
  assert.equal((await client.commit("app/kept", contents)).outcome, "committed");
  // The node keeps those of the third attempt, or of an earlier one that was slow.
  assert.ok(whole.length > 0 && whole.every((attempt) => attempt <= 3), whole.join());
  const head = await client.get("app/kept");
  assert.deepEqual(head.status === "found" && head.contents, contents);
});

test("an attempt that is sealed afresh does not wait for itself", () => {
  const attempt = (id: string, ciphertext: Buffer): Request => create(RequestSchema, { tag: 1n, object: "a", call: { case: "commit", value: { id: Buffer.from(id), ciphertext } } });
  const kept = new Kept();
  kept.note(attempt("ours", ONE));
  kept.dropSuperseded(attempt("another", randomBytes(3)));
  kept.dropSuperseded(attempt("ours", ONE));
  assert.ok(kept.awaitsAttempt);
  kept.dropSuperseded(attempt("ours", randomBytes(3)));
  assert.ok(!kept.awaitsAttempt);
});

test("an upload adds at most 8 s to the wait for a node that would report its progress", () => {
  const patience = new Patience();
  patience.answered(1 << 20, 1 << 20, 100_000);
  assert.equal(patience.msBehind(1 << 20, true), FIRST_PATIENCE_MS + 8000);
  assert.ok(patience.msBehind(1 << 20, false) > 100_000);
});

test("a connected client takes up a new list of nodes", async (t) => {
  const [old, next] = [await Relay.start(t, cluster), await Relay.start(t, cluster)];
  const client = await openClient(t, old.profile);
  old.onReply = (reply) => (reply.nodes = create(NodeListSchema, { edition: 1000n, addresses: [next.address] }));
  await client.get("app/moved");
  old.onReply = (reply) => Object.assign(reply, { status: Status.UNAVAILABLE, proofs: [], nodes: undefined });
  assert.equal((await client.get("app/moved", { timeoutMs: 10_000 })).status, "absent");
});

test("a client refuses a node that the CA has disowned, also after a restart", async (t) => {
  const relay = await Relay.start(t, cluster);
  const state = newPath();
  const names = ["node-1"];
  const hears = async (signature: Uint8Array): Promise<void> => {
    relay.onReply = (reply) => (reply.nodes = create(NodeListSchema, { disowned: { names, signature } }));
    await (await openClient(t, relay.profile, state)).get("app/disowned");
  };
  await hears(randomBytes(64));
  await hears(sign(null, Buffer.from("ledgerlock disowned nodes\0node-1"), readFileSync(join(cluster.directory, "ca.key"))));
  await assert.rejects((await openClient(t, relay.profile, state)).get("app/disowned"), /node-1 has been removed/);
});

test("a call that gets UNAVAILABLE leaves its node without ending another call's upload", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  relay.onRequest = ({ call }) => call.case === "commit" && sleep(1500);
  relay.onReply = (reply, { object }) => object === "app/down" && Object.assign(reply, { status: Status.UNAVAILABLE, proofs: [] });
  void client.get("app/down", { timeoutMs: 60_000 }).catch(() => undefined);
  assert.equal((await client.commit("app/healthy", ONE, { timeoutMs: 20_000 })).outcome, "committed");
});

test("a distant loop of get and commit gets its turn beside a near writer", async (t) => {
  const [relay, object] = [await Relay.start(t, cluster), "app/contended-loop"];
  const [far, near] = [await openClient(t, relay.profile), await openClient(t, cluster.profile)];
  relay.onRequest = () => sleep(300);
  await near.commit(object, ONE);
  const over = new AbortController();
  const contending = (async () => {
    while (!over.signal.aborted) await near.commit(object, ONE);
  })();
  let outcome = "closed";
  for (let tries = 0; tries < 20 && outcome === "closed"; tries++) {
    outcome = (await far.commit(object, ONE, { expect: (await far.get(object)).verdict?.receipt.version })).outcome;
  }
  over.abort();
  await contending;
  assert.equal(outcome, "committed");
});

test("a call is sent though another process keeps storing heads of its object", async (t) => {
  const [relay, state, object] = [await Relay.start(t, cluster), newPath(), "app/shared-busy"];
  const [slow, quick] = [await openClient(t, relay.profile, state), await openClient(t, cluster.profile, state)];
  const advance = async (): Promise<void> => {
    for (let version = 0; version < 2; version++) await quick.commit(object, ONE);
  };
  await advance();
  await slow.get(object);
  await advance();
  relay.onRequest = ({ call }) => call.case === "evidence" && advance();
  assert.equal((await slow.get(object)).status, "found");
});

test("a loop of get and commit keeps its turn through a slow download", async (t) => {
  const [relay, object, large] = [await Relay.start(t, cluster), "app/slow-loop", randomBytes(100_000)];
  const [far, near] = [await openClient(t, relay.profile), await openClient(t, cluster.profile)];
  const over = new AbortController();
  await near.commit(object, large);
  const contending = (async () => {
    while (!over.signal.aborted) await near.commit(object, large).then(() => sleep(100));
  })();
  relay.onRequest = ({ call }) => call.case === "commit" && sleep(300);
  relay.bytesPerMs = 18;
  let outcome = "closed";
  for (let tries = 0; tries < 6 && outcome === "closed"; tries++) {
    outcome = (await far.commit(object, ONE, { expect: (await far.get(object)).verdict?.receipt.version })).outcome;
  }
  over.abort();
  await contending;
  assert.equal(outcome, "committed");
});

test("a commit that persists says so before its contents, where a node looks during a slow upload", () => {
  const ciphertext = Buffer.alloc(2000, 0xff);
  const bytes = Buffer.from(requestFrame(create(RequestSchema, { tag: 1n, persists: true, call: { case: "commit", value: { ciphertext } } })));
  assert.deepEqual(bytes.subarray(-ciphertext.length), ciphertext);
  assert.ok(fromBinary(RequestSchema, bytes.subarray(4)).persists);
});

test("a request is dated and says how long its caller waits, and new work waits for a credit while the node rations", async (t) => {
  const [relay, object] = [await Relay.start(t, cluster), "app/overloaded"];
  const client = await openClient(t, relay.profile);
  const requests: Request[] = [];
  const ration = (calls: number): void => {
    relay.onReply = (reply) => (reply.credit = create(CreditSchema, { calls, lapseMs: 600_000 }));
  };
  relay.onRequest = (request) => requests.push(request);
  ration(0);
  const id = await client.newId(object);
  for (let tries = 0; tries < 5; tries++) {
    const verdict = await client.commit(object, ONE, { id, timeoutMs: 100 });
    assert.match(verdict.outcome === "unknown" ? verdict.cause : "", /nothing was sent/);
  }
  assert.deepEqual(await client.pending(), []);
  assert.ok(requests.every(({ sentMs }) => sentMs > 0));
  assert.ok(requests.every(({ call, patienceMs }) => call.case === "ping" || (call.case === "prepare" && patienceMs > 0 && patienceMs <= 30_000)));
  const held = client.commit(object, ONE, { id });
  ration(1);
  await client.get(object); // Reads are not rationed, and this one's reply brings a credit for writes.
  assert.equal((await held).outcome, "committed");
});

test("retries and dials keep to the gap that the cluster states", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  let [dials, retryAfterMs] = [0, 1];
  const reads: string[] = [];
  relay.onHello = (hello) => {
    Object.assign(hello, { gapMs: 60_000, depth: 0 });
    dials++;
  };
  relay.onReply = (reply, { call, object }) => {
    if (call.case !== "read") return;
    Object.assign(reply, { status: Status.UNAVAILABLE, proofs: [], retryAfterMs });
    reads.push(object);
  };
  while (reads.length === 0) await assert.rejects(client.get("app/first", { timeoutMs: 1000 }));
  await assert.rejects(client.get("app/refused", { timeoutMs: 1500 }));
  assert.ok(reads.filter((object) => object === "app/refused").length <= 2, reads.join());
  // Each of these replies sends the client to another connection.
  [dials, retryAfterMs] = [0, 0];
  await assert.rejects(client.get("app/refused", { timeoutMs: 1500 }));
  assert.ok(dials <= 1, `${dials} dials`);
});

test("a node that says that it is behind gets no copy, ping or new connection meanwhile", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  relay.onReply = (reply) => (reply.busyForMs = 10_000);
  await client.get("app/behind");
  const before = relay.frames;
  relay.onRequest = () => sleep(3000);
  await client.get("app/behind");
  assert.equal(relay.frames, before + 1);
});

test("other work goes on while the proofs for a waiting cluster are read", async () => {
  const [directory, trust] = [newPath(), new Trust(cluster.table.ca)];
  for (let i = 0; i < 20; i++) new Heads(directory, trust).note(trust.verify(signedState(cluster, `app/${i}`, 1, 0)), undefined);
  let turns = 0;
  const count = (): void => {
    turns++;
    next = setImmediate(count);
  };
  let next = setImmediate(count);
  const proofs = await new Heads(directory, trust).latestProofs();
  clearImmediate(next);
  assert.equal(proofs.length, 1);
  assert.ok(turns >= 20);
});

test("a node that is short of room gets the ping that it asks for", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  await client.get("app/tested");
  const asked = new Promise<void>((resolve) => {
    relay.onReply = (reply, request) => {
      reply.wantsPing = request.call.case === "read";
      relay.onRequest = (next) => {
        if (next.call.case === "ping") resolve();
      };
    };
  });
  await client.get("app/tested");
  assert.equal(await Promise.race([asked.then(() => "a ping"), sleep(30_000, "none", { ref: false })]), "a ping");
});

test("a node goes on hearing from a client during a long download", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  await client.commit("app/long", Buffer.alloc(300_000));
  let pings = 0;
  relay.onRequest = (request) => {
    if (request.call.case === "ping") pings++;
  };
  relay.bytesPerMs = 20;
  await client.get("app/long", { timeoutMs: 120_000 });
  assert.ok(pings >= 3, `${pings} pings`);
});
