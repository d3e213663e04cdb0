// How many round trips a commit takes, while keys rotate.
import assert from "node:assert/strict";
import { type TestContext, after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Client, type Verdict, stringify } from "../src/index.js";
import { Cluster, newPath, openClient } from "./cluster.js";
import { Relay } from "./relay.js";

const cluster = new Cluster();
before(() => cluster.start("--nodes", "1", "--anchors", "1"));
after(() => cluster.stop());

const CONTENTS = Buffer.from("contents");

/** A client that has committed version 1 of an object, behind a relay. */
class Appliance {
  #calls: (string | undefined)[] = [];

  private constructor(
    readonly object: string,
    readonly relay: Relay,
    readonly client: Client,
    readonly state: string,
    readonly generation: bigint,
  ) {
    relay.onReply = (_, request) => void this.#calls.push(request.call.case);
  }

  static async start(t: TestContext, object: string): Promise<Appliance> {
    const [relay, state] = [await Relay.start(t, cluster), newPath()];
    const client = await openClient(t, relay.profile, state);
    return new Appliance(object, relay, client, state, committed(await client.commit(object, CONTENTS)).key_generation);
  }

  /** The calls that have been answered since the last time. */
  calls(): string {
    return this.#calls.splice(0).join(" ");
  }

  /** Returns once the notice of the rotation is ahead of any later reply. */
  async hearRotation(): Promise<void> {
    const { notices } = this.relay;
    await cluster.run(["keys", "rotate"]);
    while (this.relay.notices === notices) await sleep(5);
    await this.client.get("app/other");
    this.calls();
  }

  async expectContents(version: bigint, client = this.client): Promise<void> {
    const head = await client.get(this.object);
    assert.ok(head.status === "found" && head.contents.equals(CONTENTS));
    assert.equal(head.verdict.receipt.version, version);
  }
}

function committed(verdict: Verdict): (Verdict & { outcome: "committed" })["receipt"] {
  assert.ok(verdict.outcome === "committed", stringify(verdict));
  return verdict.receipt;
}

test("a commit takes one round trip while the client holds the active key", async (t) => {
  const a = await Appliance.start(t, "app/one-trip");
  committed(await a.client.commit(a.object, CONTENTS));
  committed(await a.client.commit(a.object, CONTENTS, { expect: 2n }));
  assert.equal(a.calls(), "commit commit");

  await a.hearRotation();
  assert.equal(committed(await a.client.commit(a.object, CONTENTS, { expect: 3n })).key_generation, a.generation + 1n);
  assert.equal(a.calls(), "commit");
  await a.expectContents(4n);

  await a.hearRotation();
  await a.hearRotation();
  committed(await a.client.commit(a.object, CONTENTS, { expect: 4n }));
  assert.equal(a.calls(), "prepare commit");
});

test("another writer's commit costs an attempt, or a fetch before an expected version", async (t) => {
  const a = await Appliance.start(t, "app/two-writers");
  const other = await openClient(t, cluster.profile);
  committed(await other.commit(a.object, CONTENTS));
  assert.equal(committed(await a.client.commit(a.object, CONTENTS)).version, 3n);
  committed(await other.commit(a.object, CONTENTS));
  committed(await a.client.commit(a.object, CONTENTS, { expect: 4n }));
  assert.equal(a.calls(), "commit commit prepare commit");
});

test("a provisional commit outlasts one more rotation", async (t) => {
  const a = await Appliance.start(t, "app/overtaken");
  await a.hearRotation();
  const held = a.relay.holdCommits();
  const committing = a.client.commit(a.object, CONTENTS, { expect: 1n });
  const release = await held;
  await cluster.run(["keys", "rotate"]);
  release();
  assert.equal(committed(await committing).key_generation, a.generation + 2n);
  await a.expectContents(2n);
});

test("a commit on an expected version is sealed again if its keys are retired", async (t) => {
  const a = await Appliance.start(t, "app/retired");
  const held = a.relay.holdCommits();
  const committing = a.client.commit(a.object, CONTENTS, { expect: 1n });
  const release = await held;
  await cluster.run(["keys", "rotate"]);
  await cluster.run(["keys", "rotate"]);
  release();
  assert.equal(committed(await committing).key_generation, a.generation + 2n);
  await a.expectContents(2n);
});

test("a provisional intent outlasts its process and a rotation", async (t) => {
  const a = await Appliance.start(t, "app/resumed");
  await a.hearRotation();
  const held = a.relay.holdCommits();
  const committing = a.client.commit(a.object, CONTENTS, { expect: 1n });
  await held;
  a.client.close();
  const { id } = await committing;
  await cluster.run(["keys", "rotate"]);
  const restarted = await openClient(t, cluster.profile, a.state);
  assert.equal(committed(await restarted.commit(a.object, CONTENTS, { id, expect: 1n })).key_generation, a.generation + 2n);
  await a.expectContents(2n, restarted);
});

test("a client fetches keys after a rotation that came with a loss", async (t) => {
  const a = await Appliance.start(t, "app/after-loss");
  const record = a.relay.onReply;
  a.relay.onReply = (reply, request) => {
    if (request.call.case === "read") reply.earliestMs = BigInt(Date.now() + 90_000);
    return record?.(reply, request);
  };
  await a.hearRotation();
  committed(await a.client.commit(a.object, CONTENTS));
  assert.equal(a.calls(), "prepare commit");
});
