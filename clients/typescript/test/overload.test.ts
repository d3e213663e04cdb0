// The rules of credits and of the bucket, with no cluster.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { Credits, type Permit, type Work } from "../src/credits.js";
import { ReplySchema } from "../src/gen/client_pb.js";
import { Races } from "../src/races.js";
import type { Statement } from "../src/statement.js";
import { Deadline } from "../src/time.js";
import { Tries } from "../src/tries.js";

/** A connection's credits on a clock that only the test moves. */
class Rationed {
  readonly credits = new Credits();
  readonly permits = new Map<string, Permit>();
  #now = 1;

  constructor(readonly t: TestContext) {
    t.mock.method(performance, "now", () => this.#now);
    t.mock.timers.enable({ apis: ["setTimeout"] });
    this.credit(0);
  }

  credit(calls: number, lapseMs = 3000): void {
    this.credits.hear(create(ReplySchema, { credit: { calls, lapseMs } }));
  }

  call(name: string, timeoutMs: number, work: Work = "write"): void {
    this.credits.take(work, new Deadline(timeoutMs)).then((permit) => this.permits.set(name, permit), () => undefined);
  }

  /** Returns the calls that have begun by then, in order. */
  async after(ms: number): Promise<string> {
    for (let step = 0; step < ms; step += 10) {
      this.#now += 10;
      this.t.mock.timers.tick(10);
    }
    await settle();
    return [...this.permits.keys()].join(" ");
  }
}

test("a credit goes to the oldest fresh call, or else to the newest that has time", async (t) => {
  const node = new Rationed(t);
  for (const [name, timeoutMs] of Object.entries({ hopeless: 1500, older: 2500, newer: 2600, patient: 60_000, later: 60_000 })) node.call(name, timeoutMs);
  node.call("read", 1000, "read");
  assert.equal(await node.after(1000), "read");
  node.credit(1);
  assert.equal(await node.after(0), "read patient");
  node.credit(9);
  assert.equal(await node.after(0), "read patient later newer older");
});

test("one call begins when credits lapse or stay empty, and all once the node stops rationing", async (t) => {
  const node = new Rationed(t);
  for (const name of "abcd") node.call(name, 60_000);
  assert.equal(await node.after(2900), "");
  assert.equal(await node.after(200), "a");
  for (let second = 0; second < 9; second++) {
    node.credit(0);
    assert.equal(await node.after(1000), "a");
  }
  assert.equal(await node.after(1100), "a b");
  node.credits.hear(create(ReplySchema, { tag: 1n }));
  assert.equal(await node.after(0), "a b c d");
});

test("a write that sends no commit gives its credit back, and an idle client keeps only one", async (t) => {
  const node = new Rationed(t);
  node.credit(5);
  for (const name of "abc") node.call(name, 60_000);
  assert.equal(await node.after(0), "a");
  node.permits.get("a")?.end(false);
  assert.equal(await node.after(0), "a b");
  node.permits.get("b")?.end(true);
  assert.equal(await node.after(0), "a b");
});

test("a client has the stated depth at once, and then one try in each gap", () => {
  for (const [gapMs, depth] of [[1400, 3], [3400, 0]] as const) {
    const tries = new Tries();
    tries.hear({ gapMs, depth }, 0);
    const start = 3_600_000; // An idle hour saves nothing.
    tries.begun(start);
    const times: number[] = [];
    for (let now = start, at: number | undefined; times.length < 100; times.push(now - start)) {
      at = tries.retry(at, now);
      now = Math.max(at, now + 1);
    }
    assert.equal(times.filter((ms) => ms < gapMs / 2).length, depth);
    assert.ok(times.every((ms, i) => ms >= 0.9 * gapMs * (i + 1 - depth) - gapMs / 2 && ms <= gapMs * (i + 1)));
  }
});

test("calls that wait together share a try, and a served call earns one", () => {
  const tries = new Tries();
  tries.hear({ gapMs: 3000, depth: 0 }, 0);
  tries.begun(0);
  assert.deepEqual([tries.retry(undefined, 0), tries.retry(undefined, 2000)], [3000, 3000]);
  tries.served(3200);
  assert.equal(tries.retry(3000, 3200), 3200);
});

test("the turn of a loop that keeps losing doubles", (t) => {
  t.mock.method(performance, "now", () => 1);
  const races = new Races();
  const closure = { object: "a", kind: "closure", reason: "head_moved", head: { version: 2n } } as unknown as Statement;
  const turns = Array.from({ length: 5 }, () => {
    const turn = races.turnFor("a", 2n);
    races.noteVerdict(closure, 2n, 0, turn);
    return turn.turnMs;
  });
  assert.deepEqual(turns, [undefined, 200, 200, 400, 800]);
});
