// The client against real clusters.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { X509Certificate, randomBytes } from "node:crypto";
import { once } from "node:events";
import fs, { cpSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { basename, join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { create } from "@bufbuild/protobuf";
import { hex } from "../src/bytes.js";
import { PrepareSchema, type Reply, Reply_Status as Status } from "../src/gen/client_pb.js";
import { Heads } from "../src/heads.js";
import { Client, type Verdict, VerificationError, matchesContents, stringify, verify } from "../src/index.js";
import { Intents } from "../src/intents.js";
import { Trust } from "../src/trust.js";
import { Cluster, newFile, newPath, openClient } from "./cluster.js";
import { Relay, signedLoss, signedState } from "./relay.js";

const cluster = new Cluster();
const other = new Cluster();
before(() => Promise.all([cluster.start(), other.start("--nodes", "1", "--anchors", "1")]));
after(() => Promise.all([cluster.stop(), other.stop()]));

const ONE = Buffer.from("one");
const TWO = Buffer.from("two");
const EXIT_CODES = { committed: 0, closed: 3, reused: 5 };

function expectOutcome<Outcome extends Verdict["outcome"]>(verdict: Verdict, outcome: Outcome): Verdict & { outcome: Outcome } {
  assert.equal(verdict.outcome, outcome, stringify(verdict));
  return verdict as Verdict & { outcome: Outcome };
}

function caOf({ directory }: Cluster): string {
  return readFileSync(join(directory, "ca.pem"), "utf8");
}

/** Checks a verdict's outcome, and that both this client and the Go command verify its JSON. */
async function proven<Outcome extends keyof typeof EXIT_CODES>(
  pending: Promise<Verdict>,
  outcome: Outcome,
  contents?: Buffer,
): Promise<Verdict & { outcome: Outcome }> {
  const verdict = expectOutcome(await pending, outcome);
  const json = stringify(verdict);
  const verified = verify(json, caOf(cluster));
  assert.deepEqual(verified, verdict);
  if (contents) assert.ok(matchesContents(verified, contents));
  const about = contents ? ["--contents", newFile(contents)] : [];
  await cluster.run(["verify", newFile(json), "--ca", join(cluster.directory, "ca.pem"), ...about], EXIT_CODES[outcome]);
  return verdict;
}

async function expectHead(client: Client, object: string, version: bigint, contents: Buffer): Promise<void> {
  const head = await client.get(object);
  assert.ok(head.status === "found");
  assert.equal(head.verdict.receipt.version, version);
  assert.ok(head.contents.equals(contents));
}

/** Starts a commit, and closes the client once `reached` has resolved. It leaves an intent. */
async function interrupt(client: Client, object: string, reached: Promise<unknown>): Promise<string> {
  const committing = client.commit(object, ONE);
  await reached;
  client.close();
  return expectOutcome(await committing, "unknown").id;
}

test("deletes an object, and gets authors", async (t) => {
  const client = await openClient(t, cluster.profile);
  const object = "app/deleted";
  await cluster.run(["commit", object, newFile(ONE)]);
  await proven(client.delete(object, { expect: 7n }), "closed");
  const { id, receipt } = await proven(client.delete(object), "committed");
  assert.ok(receipt.deleted && receipt.version === 2n);
  await proven(client.commit(object, Buffer.alloc(0), { id }), "reused");
  await cluster.run(["get", object], 1);

  const head = await client.get(object, { author: true });
  assert.ok(head.status === "absent" && head.verdict);
  assert.equal((await proven(Promise.resolve(head.verdict), "committed")).author, "app");
  const [first = ""] = (await cluster.run(["log", object, "--json"])).toString().split("\n");
  assert.equal(expectOutcome(verify(first, caOf(cluster)), "committed").author, "admin");

  await proven(client.commit(object, TWO), "committed");
  assert.deepEqual((await proven(client.delete(object, { id }), "committed")).receipt, receipt);
  await expectHead(client, object, 3n, TWO);
});

test("takes the listed keys of a CA that has replaced another", async (t) => {
  const rotated = new Cluster();
  await rotated.start("--nodes", "1", "--anchors", "1");
  t.after(() => rotated.stop());
  const before = expectOutcome(await (await openClient(t, rotated.profile)).commit("app/a", ONE), "committed");
  await rotated.run(["keys", "ca", "rotate"]);
  await rotated.run(["renew", rotated.profile]);
  expectOutcome(await (await openClient(t, rotated.profile)).commit("app/a", TWO), "committed");
  assert.deepEqual(verify(stringify(before), caOf(rotated)), before);
  const namesake = new X509Certificate(readFileSync(join(other.directory, "node-1", "signer-certificate.pem")));
  assert.throws(() => {
    new Trust(caOf(rotated)).checkCertificate(namesake, "signer");
  }, VerificationError);
});

test("a proof whose signer the present CA doesn't list still shows a loss", async (t) => {
  const [old, restored, backup, state] = [new Cluster(), new Cluster(), newPath(), newPath()];
  t.after(() => old.stop());
  await old.start("--nodes", "1", "--anchors", "1");
  const client = await openClient(t, old.profile, state);
  expectOutcome(await client.commit("app/a", ONE), "committed");
  await old.run(["backup", "create", backup]);
  expectOutcome(await client.commit("app/a", TWO), "committed");
  client.close();
  await old.stop();

  const restore = ["restore", "--old-cluster-is-off", "--from", backup, "--dir", restored.directory, "--root-keys", join(old.directory, "node-1", "root-keys")];
  const plan = (await old.run([...restore, "--json"], 1)).toString();
  await old.run([...restore, "--confirm", /after-\w+/.exec(plan)?.[0] ?? ""]);
  t.after(() => restored.stop());
  await restored.start();
  await restored.confirmAccess();
  await restored.run(["keys", "ca", "rotate"]);
  await restored.run(["renew", restored.profile]);
  await assert.rejects((await openClient(t, restored.profile, state)).get("app/a"), { name: "LossError", seenVersion: 2n });
});

test("a name is told of a restore whatever its state, until it acknowledges", async (t) => {
  const [old, restored, backup, other] = [new Cluster(), new Cluster(), newPath(), newPath()];
  t.after(() => old.stop());
  await old.start("--nodes", "1", "--anchors", "1");
  await old.run(["enroll", "other", "--read", "app/", "--out", other]);
  expectOutcome(await (await openClient(t, old.profile)).commit("app/a", ONE), "committed");
  await old.run(["backup", "create", backup]);
  await old.stop();
  const restore = ["restore", "--old-cluster-is-off", "--from", backup, "--dir", restored.directory, "--root-keys", join(old.directory, "node-1", "root-keys")];
  const plan = (await old.run([...restore, "--json"], 1)).toString();
  await old.run([...restore, "--confirm", /after-\w+/.exec(plan)?.[0] ?? ""]);
  t.after(() => restored.stop());
  await restored.start();
  await restored.confirmAccess();

  const notice = { name: "LossError", object: "app/a", seenVersion: 0n, uncertain: true };
  const state = newPath();
  const client = await openClient(t, restored.profile, state);
  await assert.rejects(client.get("app/a"), notice);
  await assert.rejects(client.commit("app/b", ONE).then((verdict) => { throw new Error(expectOutcome(verdict, "unknown").cause); }), /any object/);
  await client.acknowledgeLoss("app/a");
  await expectHead(await openClient(t, restored.profile, state), "app/a", 1n, ONE);
  await assert.rejects((await openClient(t, restored.profile)).get("app/a"), notice); // This stands for another machine with the name.

  await restored.run(["enroll", "other", "--read", "app/", "--out", other]);
  const hasty = await openClient(t, other, state);
  await assert.rejects(hasty.get("app/a"), notice);
  void hasty.acknowledgeLoss("app/a");
  await expectHead(hasty, "app/a", 1n, ONE);
});

test("commits on any head, and on an expected version", async (t) => {
  const client = await openClient(t, cluster.profile);
  const object = "app/caf\u00e9 <&> \u{1f512}";
  assert.deepEqual(await client.get(object), { status: "absent" });
  const first = await proven(client.commit(object, ONE, { expect: 0n }), "committed", ONE);
  const second = await proven(client.commit(object, TWO), "committed", TWO);
  assert.equal(second.receipt.previous, first.receipt.hash);
  for (const expect of [0n, 1n, 3n]) {
    const { closure } = await proven(client.commit(object, ONE, { expect }), "closed", ONE);
    assert.deepEqual([closure.reason, closure.head], ["head_moved", { version: 2n, hash: second.receipt.hash }]);
  }
  await proven(client.commit(object, TWO, { expect: 2n }), "committed");
  await expectHead(client, object, 3n, TWO);
  const old = await client.get(object, { version: 1n });
  assert.ok(old.status === "found");
  assert.deepEqual([old.contents, old.verdict.receipt], [ONE, first.receipt]);
  assert.deepEqual(await client.get(object, { version: 4n }), { status: "absent" });
  assert.deepEqual(await client.pending(), []);
});

test("racing writers each commit once", async (t) => {
  const clients = [await openClient(t, cluster.profile), await openClient(t, cluster.profile)];
  const verdicts = await Promise.all(clients.flatMap((client) => [1, 2, 3, 4].map(() => client.commit("app/race", randomBytes(8)))));
  const versions = verdicts.map((verdict) => Number(expectOutcome(verdict, "committed").receipt.version));
  assert.deepEqual(versions.sort(), [1, 2, 3, 4, 5, 6, 7, 8]);
});

for (const size of [0, 100, 1 << 20]) {
  test(`${size} bytes go to the Go command, and come from it`, async (t) => {
    const client = await openClient(t, cluster.profile);
    const object = `app/size-${size}`.padEnd(512, "x");
    const [ours, theirs] = [randomBytes(size), randomBytes(size)];
    await proven(client.commit(object, ours), "committed", ours);
    assert.ok((await cluster.run(["get", object])).equals(ours));

    const verdict = verify((await cluster.run(["commit", object, newFile(theirs), "--json", "--allow-empty"])).toString(), caOf(cluster));
    assert.ok(verdict.outcome === "committed" && matchesContents(verdict, theirs));
    assert.ok(!matchesContents(verdict, ONE));
    await expectHead(client, object, 2n, theirs);
    assert.deepEqual((await proven(client.commit(object, theirs, { id: verdict.id }), "committed")).receipt, verdict.receipt);

    const closed = await cluster.run(["commit", object, newFile(ONE), "--json", "--expect", "1"], EXIT_CODES.closed);
    assert.equal(verify(closed.toString(), caOf(cluster)).outcome, "closed");
    const reused = await cluster.run(["commit", object, newFile(ONE), "--json", "--id", verdict.id], EXIT_CODES.reused);
    assert.equal(verify(reused.toString(), caOf(cluster)).outcome, "reused");
    assert.throws(() => verify(reused.toString().replace(/"rejected":\s*\{[^}]*\}/, '"rejected":{}'), caOf(cluster)), /no rejected contents/);
  });
}

test("a lost reply is unknown, and then the original receipt", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  const object = "app/lost";
  const id = await client.newId(object);
  const answered = relay.loseVerdicts();
  assert.match(expectOutcome(await client.commit(object, ONE, { id, timeoutMs: 3000 }), "unknown").cause, /time ran out/);
  await answered;
  assert.deepEqual(await client.pending(), [{ object, id }]);
  const original = verify((await cluster.run(["lookup", object, id, "--json"])).toString(), caOf(cluster));

  relay.onReply = undefined;
  await cluster.run(["commit", object, newFile(TWO)]);
  const { receipt } = await proven(client.commit(object, ONE, { id }), "committed", ONE);
  assert.deepEqual(receipt, expectOutcome(original, "committed").receipt);
  await expectHead(client, object, 2n, TWO);
  assert.deepEqual(await client.pending(), []);
});

test("one call outlasts a lost reply, and statuses that ask for patience", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  const faults = [Status.BUSY, Status.UNAVAILABLE, Status.DIVERGED, "lose"] as const;
  let next = 0;
  await proven(client.commit("app/patient", ONE), "committed");
  relay.onReply = (reply, request) => {
    const fault = request.call.case === "commit" ? faults[next++] : undefined;
    if (typeof fault === "number") Object.assign(reply, { status: fault, proofs: [] });
    return fault;
  };
  await proven(client.commit("app/patient", TWO), "committed");
  assert.ok(next > faults.length);
  await expectHead(client, "app/patient", 2n, TWO);
});

for (const arrives of [true, false]) {
  test(`a client is killed after its intent, and its request ${arrives ? "arrives" : "doesn't arrive"}`, async (t) => {
    const relay = await Relay.start(t, cluster);
    const [object, state] = [`app/killed-${String(arrives)}`, newPath()];
    const reached = arrives ? relay.loseVerdicts() : relay.holdCommits();
    const child = spawn(process.execPath, [fileURLToPath(new URL("committer.js", import.meta.url)), relay.profile, state, object, "one"]);
    await reached;
    child.kill("SIGKILL");
    assert.deepEqual(await once(child, "exit"), [null, "SIGKILL"]);

    const client = await openClient(t, cluster.profile, state);
    const [intent, ...more] = await client.pending();
    assert.ok(intent?.object === object && more.length === 0);
    await proven(arrives ? client.resolve(object, intent.id) : client.commit(object, ONE, { id: intent.id }), "committed", ONE);
    await expectHead(client, object, 1n, ONE);
    assert.deepEqual(await client.pending(), []);
  });
}

test("a retry from an empty state directory, two rotations later, gets the original receipt", async (t) => {
  const first = await proven((await openClient(t, cluster.profile)).commit("app/restored", ONE), "committed");
  await cluster.run(["keys", "rotate"]);
  await cluster.run(["keys", "rotate"]);
  const client = await openClient(t, cluster.profile);
  const again = await proven(client.commit("app/restored", ONE, { id: first.id }), "committed", ONE);
  assert.deepEqual(again.receipt, first.receipt);
  await expectHead(client, "app/restored", 1n, ONE);
  const next = await proven(client.commit("app/restored", TWO), "committed");
  assert.equal(next.receipt.key_generation, first.receipt.key_generation + 2n);
});

test("an emergency rotation costs a commit an attempt, and closes one with an expected version", async (t) => {
  const [relay, strictRelay] = [await Relay.start(t, cluster), await Relay.start(t, cluster)];
  const [client, strict] = [await openClient(t, relay.profile), await openClient(t, strictRelay.profile)];
  const held = Promise.all([relay.holdCommits(), strictRelay.holdCommits()]);
  const onAnyHead = client.commit("app/emergency", ONE);
  const onExpected = strict.commit("app/emergency-expected", ONE, { expect: 0n });
  const releases = await held;
  await cluster.run(["keys", "rotate", "--emergency"]);
  for (const release of releases) release();
  assert.equal((await proven(onAnyHead, "committed", ONE)).receipt.attempt, 2);
  assert.equal((await proven(onExpected, "closed", ONE)).closure.reason, "key_retired");
  await expectHead(client, "app/emergency", 1n, ONE);
});

test("a reused ID changes nothing", async (t) => {
  const client = await openClient(t, cluster.profile);
  const { id, receipt } = await proven(client.commit("app/reused", ONE), "committed");
  assert.deepEqual((await proven(client.commit("app/reused", TWO, { id }), "reused")).receipt, receipt);
  const closed = await proven(client.commit("app/reused", ONE, { expect: 0n }), "closed");
  assert.deepEqual((await proven(client.commit("app/reused", TWO, { id: closed.id }), "reused")).closure, closed.closure);
  await expectHead(client, "app/reused", 1n, ONE);
});

test("a stored intent is judged against the caller's contents, and a resolve against the intent", async (t) => {
  const relay = await Relay.start(t, cluster);
  const state = newPath();
  const changed = await interrupt(await openClient(t, relay.profile, state), "app/changed", relay.holdCommits());
  const taken = await interrupt(await openClient(t, relay.profile, state), "app/taken", relay.holdCommits());
  await cluster.run(["commit", "app/taken", newFile(TWO), "--id", taken]);
  const client = await openClient(t, cluster.profile, state);
  await proven(client.commit("app/changed", TWO, { id: changed }), "reused");
  await proven(client.resolve("app/taken", taken), "reused");
  assert.deepEqual(await client.pending(), []);
});

test("an ID stays pending if a call with other contents has only had its stored request refused", async (t) => {
  const [relay, state, object] = [await Relay.start(t, cluster), newPath(), "app/still-open"];
  const id = await interrupt(await openClient(t, relay.profile, state), object, relay.holdCommits());
  await cluster.run(["commit", object, newFile("another writer's")]);
  const client = await openClient(t, cluster.profile, state);
  await proven(client.commit(object, TWO, { id }), "reused");
  assert.deepEqual(await client.pending(), [{ object, id }]);
  await proven(client.commit(object, ONE, { id }), "committed", ONE);
  assert.deepEqual(await client.pending(), []);
});

test("an ID with a refusal never commits past an expected version", async (t) => {
  const relay = await Relay.start(t, cluster);
  const object = "app/refused";
  const refused = relay.holdCommits().then(async (release) => {
    await cluster.run(["commit", object, newFile(TWO)]);
    release();
    await relay.loseVerdicts();
  });
  const id = await interrupt(await openClient(t, relay.profile), object, refused);
  const client = await openClient(t, cluster.profile);
  await proven(client.commit(object, ONE, { id, expect: 0n }), "closed");
  await expectHead(client, object, 1n, TWO);
});

test("a request that is held and then resolved never commits", async (t) => {
  const relay = await Relay.start(t, cluster);
  const [slow, client] = [await openClient(t, relay.profile), await openClient(t, cluster.profile)];
  const id = await client.newId("app/held");
  const held = relay.holdCommits();
  const committing = slow.commit("app/held", ONE, { id });
  const release = await held;
  const { closure } = await proven(client.resolve("app/held", id), "closed");
  assert.equal(closure.reason, "resolved");
  release();
  assert.deepEqual((await proven(committing, "closed")).closure, closure);
  assert.deepEqual(await client.get("app/held"), { status: "absent" });
});

test("a damaged intent is named, and nothing is sent in its place", async (t) => {
  const relay = await Relay.start(t, cluster);
  const state = newPath();
  const id = await interrupt(await openClient(t, relay.profile, state), "app/damaged", relay.holdCommits());
  const file = readdirSync(state, { recursive: true, encoding: "utf8" }).find((name) => name.endsWith(".intent"));
  assert.ok(file);
  writeFileSync(join(state, file), readFileSync(join(state, file)).subarray(0, -1));
  const client = await openClient(t, cluster.profile, state);
  assert.ok(expectOutcome(await client.commit("app/damaged", ONE, { id }), "unknown").cause.includes(`${file} is damaged`));
  assert.deepEqual(await client.get("app/damaged"), { status: "absent" });
  await proven(client.resolve("app/damaged", id), "closed");
  assert.deepEqual(await client.pending(), []);
});

test("a denied prefix", async (t) => {
  const client = await openClient(t, cluster.profile);
  await assert.rejects(client.get("secret/a"), { status: "DENIED" });
  await assert.rejects(client.commit("secret/a", ONE), { status: "DENIED" });
  const readOnly = expectOutcome(await client.commit("shared/a", ONE), "unknown");
  assert.match(readOnly.cause, /DENIED/);
  assert.match(expectOutcome(await client.resolve("shared/a", readOnly.id), "unknown").cause, /DENIED/);
  assert.deepEqual(await client.get("shared/a"), { status: "absent" });
  assert.deepEqual(await client.pending(), [{ object: "shared/a", id: readOnly.id }]);
  await client.forget("shared/a", readOnly.id);
  assert.deepEqual(await client.pending(), []);
});

test("another cluster's CA", async (t) => {
  const verdict = await proven((await openClient(t, cluster.profile)).commit("app/foreign", ONE), "committed");
  assert.throws(() => verify(stringify(verdict), caOf(other)), VerificationError);

  const relay = await Relay.start(t, cluster);
  const wary = await openClient(t, other.profileWith({ addresses: [relay.address] }));
  await assert.rejects(wary.get("app/foreign"), /not from this cluster's CA/);
  assert.equal(relay.frames, 0);

  const { certificate, key } = other.table;
  const stranger = await openClient(t, cluster.profileWith({ certificate, key }));
  await assert.rejects(stranger.get("app/foreign"), { name: "ConnectionError", message: /alert/ });
});

test("a server with another role, another format or a refusal", async (t) => {
  const signer = await Relay.start(t, cluster, "signer-");
  await assert.rejects((await openClient(t, signer.profile)).get("app/a"), /not a node's/);
  assert.equal(signer.frames, 0);

  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  relay.onHello = (hello) => (hello.wireFormat = 2);
  await assert.rejects(client.get("app/a"), { name: "ConnectionError", message: /format 2/ });
  relay.onHello = (hello) => (hello.refusal = "go away");
  await assert.rejects(client.get("app/a"), { name: "ConnectionError", message: /go away/ });
});

test("a proof that is altered, or answers something else, is never accepted", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  const object = "app/altered";
  const genuine = new Map<string | undefined, Reply>();
  relay.onReply = (reply, request) => genuine.set(request.call.case, reply);
  const { id } = await proven(client.commit(object, ONE), "committed");
  await expectHead(client, object, 1n, ONE);

  relay.onReply = (reply, request) => (reply.proofs = genuine.get(request.call.case)?.proofs ?? []);
  assert.match(expectOutcome(await client.commit(object, TWO), "unknown").cause, /another request/);
  assert.match(expectOutcome(await client.commit("app/elsewhere", ONE, { id }), "unknown").cause, /another object/);
  assert.match(expectOutcome(await client.resolve(object, id), "unknown").cause, /lacks a proof/);
  await assert.rejects(client.get(object), /another request/);

  relay.onReply = (reply) => reply.proofs.splice(1, 1, ...(genuine.get("commit")?.proofs ?? []));
  await assert.rejects(client.get(object), /another version/);
  relay.onReply = (reply) => (reply.contents = genuine.get("read")?.contents ?? []);
  await assert.rejects(client.get(object), /not the receipt's/);
  relay.onReply = (reply) => reply.proofs[0]?.signature.reverse();
  assert.match(expectOutcome(await client.resolve(object, id), "unknown").cause, /signature/);
});

test("an ID has the authority's time, and is no earlier than a node asks", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  const mintedAt = async (): Promise<number> => parseInt((await client.newId("app/a")).replace("-", "").slice(0, 12), 16);
  relay.onReply = (reply) => reply.keys && (reply.keys.timeMs = 1_000_000n);
  const early = await mintedAt();
  assert.ok(early >= 1_000_000 && early < 2_000_000);
  relay.onReply = (reply) => (reply.earliestMs = 2n ** 47n);
  assert.equal(await mintedAt(), 2 ** 47);
});

test("bad arguments are refused", async (t) => {
  const client = await openClient(t, cluster.profile);
  for (const object of ["", `app/${"é".repeat(255)}`, "app/\ud800"]) await assert.rejects(client.commit(object, ONE), /1 to 512 bytes/);
  await assert.rejects(client.commit("app/a", Buffer.alloc((1 << 20) + 1)), /over the limit/);
  await assert.rejects(client.commit("app/a", ONE, { id: "" }), /not a UUIDv7/);
  await assert.rejects(client.commit("app/a", ONE, { expect: -1n }), /expect must be/);
  await assert.rejects(client.get("app/a", { version: 0n }), /version must be/);
  await assert.rejects(client.get("app/a", { timeoutMs: NaN }), /timeoutMs/);
});

test("profiles as people save them, and bad ones", async (t) => {
  const { key = "" } = cluster.table;
  const text = readFileSync(cluster.profileWith({ key: undefined, key_file: basename(newFile(key)) }), "utf8");
  for (const saved of [text, readFileSync(cluster.profile, "utf8")]) {
    const client = await openClient(t, newFile(`\uFEFF${saved.replaceAll("\n", "\r\n")}`));
    assert.deepEqual(await client.get("app/never"), { status: "absent" });
  }
  for (const [profile, flaw] of [
    [cluster.profileWith({ format: 2 }), /format is not 1/],
    [cluster.profileWith({ addresses: ["no-port"] }), /not host:port/],
    [cluster.profileWith({ key: other.table.key }), /key values mismatch/],
    [newFile(`key = ${key}`), /: line 1 is not valid TOML$/],
  ] as const) {
    await assert.rejects(Client.open(profile, newPath()), flaw);
  }
});

for (const sign of ["DIVERGED", "an older state"]) {
  test(`after every machine is rolled back, ${sign} makes a restarted client halt the shard`, async (t) => {
    const rolled = new Cluster();
    t.after(() => rolled.stop());
    const [state, snapshot] = [newPath(), newPath()];
    await rolled.start("--nodes", "1", "--anchors", "1");
    const writer = await openClient(t, rolled.profile, state);
    expectOutcome(await writer.commit("app/rolled", ONE), "committed");
    await rolled.stop();
    cpSync(rolled.directory, snapshot, { recursive: true });
    await rolled.start();
    expectOutcome(await writer.commit("app/rolled", TWO), "committed");
    await rolled.stop();
    rmSync(rolled.directory, { recursive: true });
    cpSync(snapshot, rolled.directory, { recursive: true });
    rolled.claimMove(); // so that only the client can tell
    await rolled.start();

    const bystander = await openClient(t, rolled.profile);
    await expectHead(bystander, "app/rolled", 1n, ONE);
    const relay = await Relay.start(t, rolled);
    if (sign === "an older state") relay.onRequest = (request) => (request.seen = undefined);
    await assert.rejects((await openClient(t, relay.profile, state)).get("app/rolled"), { status: "HALTED" });
    await assert.rejects(bystander.get("app/rolled"), { status: "HALTED" });
  });
}

test("an accepted loss fails each call until it is acknowledged", async (t) => {
  const relay = await Relay.start(t, cluster);
  const state = newPath();
  const client = await openClient(t, relay.profile, state);
  const object = "app/loss";
  const { id, receipt } = await proven(client.commit(object, ONE), "committed");
  const claimLoss = (hash: string, epoch: number): void => {
    relay.onReply = (reply, request) => {
      if (request.seen) Object.assign(reply, { status: Status.DIVERGED, proofs: [] });
      if (request.call.case === "evidence") Object.assign(reply, signedLoss(cluster, object, hash, epoch));
    };
  };
  claimLoss(receipt.hash, 0);
  await assert.rejects(client.get(object), VerificationError);
  claimLoss("11".repeat(32), 1);
  await assert.rejects(client.get(object), VerificationError);
  assert.throws(() => client.acknowledgeLoss(object), /no call has reported/);

  claimLoss(receipt.hash, 1);
  const loss = { name: "LossError", object, seenVersion: 1n, survivingVersion: 0n };
  await assert.rejects(client.get(object), loss);
  await assert.rejects((await openClient(t, relay.profile, state)).get(object), loss);
  assert.match(expectOutcome(await client.resolve(object, id), "unknown").cause, /accepted the loss/);
  await client.acknowledgeLoss(object);
  await client.acknowledgeLoss(object); // Another call that got the error does the same.
  await expectHead(client, object, 1n, ONE);
});

test("a program is told of its lost version though another process has stored a later epoch's head", async (t) => {
  const [relay, state, object, trust] = [await Relay.start(t, cluster), newPath(), "app/shared-loss", new Trust(cluster.table.ca)];
  const client = await openClient(t, relay.profile, state);
  const { receipt } = await proven(client.commit(object, ONE), "committed");
  const others = (): Heads => new Heads(join(state, hex(trust.cluster), "heads"), trust);
  rmSync(join(state, hex(trust.cluster), "heads"), { recursive: true }); // An acknowledgement removes the head's file.
  others().note(trust.verify(signedState(cluster, object, 3, 1)), undefined);
  relay.onRequest = (request) => (request.seen = undefined); // That head is made up, so the shard must not judge it.
  relay.onReply = (reply, { call }) => {
    if (call.case === "evidence") Object.assign(reply, signedLoss(cluster, object, receipt.hash, 1));
    else Object.assign(reply, { status: Status.INVALID, detail: "served", proofs: [] });
  };
  for (let call = 0; call < 2; call++) await assert.rejects(client.get(object), { name: "LossError", seenVersion: 1n });
  await client.acknowledgeLoss(object);
  await assert.rejects(client.get(object), /served/);
  assert.equal(others().get(object)?.statement.head.version, 3n);
});

for (const outcome of ["committed", "closed"] as const) {
  test(`a restarted client's proof of a ${outcome} ID keeps a cluster that was rolled back from resuming`, async (t) => {
    const rolled = new Cluster();
    t.after(() => rolled.stop());
    const [state, snapshot] = [newPath(), newPath()];
    await rolled.start("--nodes", "1", "--anchors", "1");
    await rolled.stop();
    cpSync(rolled.directory, snapshot, { recursive: true });
    await rolled.start();
    const writer = await openClient(t, rolled.profile, state);
    expectOutcome(await writer.commit("app/rolled", ONE, { expect: outcome === "closed" ? 7n : 0n }), outcome);
    writer.close();
    await rolled.stop();
    rmSync(rolled.directory, { recursive: true });
    cpSync(snapshot, rolled.directory, { recursive: true });
    rolled.claimMove();
    await rolled.launch();

    const resumeSays = async (text: string): Promise<boolean> => (await rolled.run(["resume", "--moved", "--json"], 1)).includes(text);
    while (!(await resumeSays('"confirm"')));
    const client = await openClient(t, rolled.profile, state);
    for (let tries = 0; !(await resumeSays("the client app has proof")); tries++) {
      assert.ok(tries < 100, "resume has not seen the client's proof");
      await assert.rejects(client.get("app/another", { timeoutMs: 200 }));
    }
  });
}

test("a receipt that a loss has overtaken is asked for again", async (t) => {
  const relay = await Relay.start(t, cluster);
  const state = newPath();
  const client = await openClient(t, relay.profile, state);
  const object = "app/late";
  const trust = new Trust(cluster.table.ca);
  relay.onReply = (reply, request) => {
    if (request.call.case !== "commit") return;
    if (request.seenEpoch === 1) Object.assign(reply, { status: Status.TOO_OLD, detail: "it went with the loss", proofs: [] });
    else new Heads(join(state, hex(trust.cluster), "heads"), trust).note(trust.verify(signedState(cluster, object, 3, 1)), undefined);
  };
  assert.match(expectOutcome(await client.commit(object, ONE), "unknown").cause, /went with the loss/);
});

test("a later epoch's proof of the same head replaces the earlier", () => {
  const [directory, object, trust] = [newPath(), "app/renewed", new Trust(cluster.table.ca)];
  const [running, other] = [new Heads(directory, trust), new Heads(directory, trust)];
  running.note(trust.verify(signedState(cluster, object, 1, 1)), undefined);
  for (const epoch of [2, 1]) other.note(trust.verify(signedState(cluster, object, 1, epoch)), other.get(object));
  for (const heads of [running, other, new Heads(directory, trust)]) assert.equal(heads.get(object)?.statement.epoch, 2);
});

test("a receipt that a later epoch repeats is followed by a read of that epoch's state", async (t) => {
  const [relay, object] = [await Relay.start(t, cluster), "app/carried"];
  const { id } = await proven((await openClient(t, cluster.profile)).commit(object, ONE), "committed");
  const state = newPath();
  const client = await openClient(t, relay.profile, state);
  let reads = 0;
  relay.onRequest = ({ call }) => call.case === "read" && reads++;
  expectOutcome(await client.resolve(object, id), "committed");
  assert.equal(reads, 0);
  relay.onReply = (reply, { call }) => (call.case === "read" ? "lose" : reply.fence && reply.fence.epoch++);
  expectOutcome(await client.resolve(object, id), "committed"); // The verdict does not depend on that read.
  assert.equal(reads, 1);

  let seenEpoch: number | undefined;
  [relay.onRequest, relay.onReply] = [(request) => (seenEpoch ??= request.seenEpoch), undefined];
  await (await openClient(t, relay.profile, state)).get(object);
  assert.equal(seenEpoch, 1, "a restarted client remembers the epoch, though that read was lost");
});

test("a shard may vouch for a head that was read in a later epoch, as from a rehearsed restore", async (t) => {
  const relay = await Relay.start(t, cluster);
  const state = newPath();
  const [writer, client] = [await openClient(t, cluster.profile), await openClient(t, relay.profile, state)];
  const object = "app/rehearsed";
  await proven(writer.commit(object, ONE), "committed");
  await proven(writer.commit(object, TWO), "committed");
  const trust = new Trust(cluster.table.ca);
  new Heads(join(state, hex(trust.cluster), "heads"), trust).note(trust.verify(signedState(cluster, object, 1, 1)), undefined);
  relay.onRequest = (request) => {
    request.seen = undefined; // The head is made up, so the shard must not judge it.
    if (request.call.case === "evidence") request.call = { case: "prepare", value: create(PrepareSchema) };
  };
  relay.onReply = (reply, request) => {
    if (request.seenEpoch === 1) Object.assign(reply, { status: Status.DIVERGED, proofs: [] });
  };
  await expectHead(client, object, 2n, TWO);
});

test("a dropped head from another epoch is judged by its proof", async (t) => {
  const relay = await Relay.start(t, cluster);
  const client = await openClient(t, relay.profile);
  const object = "app/dropped-loss";
  const { receipt } = await proven(client.commit(object, ONE), "committed");
  relay.onReply = (reply, request) => {
    if (request.seen && request.seenEpoch !== 3) Object.assign(reply, { status: Status.DIVERGED, proofs: [] });
    if (request.call.case === "evidence" && reply.fence) reply.fence.epoch = 3;
  };
  await expectHead(client, object, 1n, ONE);

  for (const [kind, uncertain] of [[7, false], [8, true]] as const) {
    relay.onReply = (reply, request) => {
      if (request.seen) Object.assign(reply, { status: Status.DIVERGED, proofs: [] });
      if (request.call.case === "evidence") Object.assign(reply, signedLoss(cluster, object, receipt.hash, 1, kind));
    };
    await assert.rejects(client.get(object), { name: "LossError", seenVersion: 1n, survivingVersion: undefined, uncertain });
    await client.acknowledgeLoss(object);
    await expectHead(client, object, 1n, ONE);
  }
});

for (const retention of ["contents", "history"]) {
  test(`a version that the ${retention} retention has dropped`, { timeout: 90_000 }, async (t) => {
    const brief = new Cluster();
    t.after(() => brief.stop());
    await brief.start("--nodes", "1", "--anchors", "1", `--${retention}-retention`, "2s");
    const client = await openClient(t, brief.profile);
    const { receipt } = expectOutcome(await client.commit("app/old", ONE), "committed");
    expectOutcome(await client.commit("app/old", TWO), "committed");
    let old = await client.get("app/old", { version: 1n });
    while (old.status === "found" || (retention === "history" && old.status === "dropped" && old.verdict)) {
      await sleep(100, undefined, { signal: t.signal });
      old = await client.get("app/old", { version: 1n });
    }
    assert.ok(old.status === "dropped");
    assert.deepEqual(old.verdict?.receipt, retention === "contents" ? receipt : undefined);
    await expectHead(client, "app/old", 2n, TWO);
  });
}

// Last, because the node stays down.
test("a paused node, and then a killed one, cost only time", async (t) => {
  // The client knows only node 1, and learns the others from it.
  const profile = cluster.profileWith({ addresses: cluster.table.addresses.slice(0, 1) });
  const [patient, client] = [await openClient(t, profile), await openClient(t, profile)];
  const objects = Array.from({ length: 12 }, (_, index) => `app/survivor-${index}`);
  const pid = cluster.pidOf("node-1");
  await Promise.all([patient.get("app/paused"), client.get("app/paused")]);
  process.kill(pid, "SIGSTOP");
  try {
    expectOutcome(await patient.commit("app/paused", ONE), "committed");
  } finally {
    process.kill(pid, "SIGCONT");
  }

  const commits = objects.map((object) => client.commit(object, ONE));
  await Promise.race(commits);
  process.kill(pid, "SIGKILL");
  for (const verdict of await Promise.all(commits)) expectOutcome(verdict, "committed");
  for (const object of objects) {
    expectOutcome(await client.commit(object, TWO), "committed");
    await expectHead(client, object, 2n, TWO);
  }
});

test("reads work where the state directory can't be made, and a commit sends nothing", async (t) => {
  const object = "app/no-state";
  await proven((await openClient(t, cluster.profile)).commit(object, ONE), "committed");
  // Permissions would not stop root.
  const readOnly = Object.assign(new Error("EROFS: read-only file system"), { code: "EROFS" });
  t.mock.method(fs.promises, "mkdir", () => Promise.reject(readOnly));
  t.mock.method(fs, "mkdirSync", () => {
    throw readOnly;
  });
  syncBuiltinESMExports();
  t.after(() => {
    t.mock.restoreAll();
    syncBuiltinESMExports();
  });
  const client = await openClient(t, cluster.profile);
  assert.deepEqual(await client.pending(), []);
  const id = await client.newId(object);
  assert.match(expectOutcome(await client.commit(object, TWO, { id }), "unknown").cause, /EROFS/);
  const head = await client.get(object);
  assert.deepEqual(head.status === "found" && head.contents, ONE);
  assert.match((await cluster.run(["lookup", object, id], 4)).toString(), /^unknown/);
});

test("a commit is closed if its name opens the object after one of its attempts has been refused", async (t) => {
  const client = await openClient(t, cluster.profile);
  const reconcile = (): Promise<Buffer> => cluster.run(["reconcile", "app/opened", "--profile", cluster.profile]);
  expectOutcome(await client.commit("app/opened", ONE), "committed");
  await reconcile();
  expectOutcome(await client.commit("app/opened", TWO), "committed");
  await reconcile();
  // The second attempt is saved between the first refusal and its own request.
  const save = Object.getOwnPropertyDescriptor(Intents.prototype, "save")?.value as Intents["save"];
  t.mock.method(Intents.prototype, "save", async function (this: Intents, intent: Parameters<Intents["save"]>[0]) {
    if (intent.transaction.attempt === 2) await reconcile();
    return save.call(this, intent);
  });
  assert.equal(expectOutcome(await client.commit("app/opened", ONE), "closed").closure.reason, "resolved");
});
