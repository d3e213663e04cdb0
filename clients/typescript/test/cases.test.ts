// The table of cases that every client must answer alike.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { LossError, type Verdict } from "../src/index.js";
import { Cluster, newFile, newPath, openClient } from "./cluster.js";

function answerOf(verdict: Verdict): string {
  if (verdict.outcome === "committed") return `committed ${verdict.receipt.version}`;
  if (verdict.outcome === "closed") return `closed ${verdict.closure.reason}`;
  return verdict.outcome === "reused" ? "reused" : "none";
}

test("the client gives the answers of the table that all clients share", async (t) => {
  const [first, restored, state, backup, ids] = [new Cluster(), new Cluster(), newPath(), newPath(), new Map<string, string>()];
  t.after(() => Promise.all([first.stop(), restored.stop()]));
  await first.start("--nodes", "1", "--anchors", "1", "--shards", "1");
  let client = await openClient(t, first.profile, state);
  const prober = await openClient(t, first.profile);

  const setQuota = async (size: string, outcome: string): Promise<void> => {
    await first.run(["quota", "app", "--growth", size]);
    while ((await prober.commit("app/probe", Buffer.from("x"))).outcome !== outcome) t.signal.throwIfAborted();
  };
  const lose = async (): Promise<void> => {
    client.close();
    await first.stop();
    const restore = ["restore", "--old-cluster-is-off", "--from", backup, "--dir", restored.directory, "--root-keys", join(first.directory, "node-1", "root-keys")];
    const plan = (await first.run([...restore, "--json"], 1)).toString();
    await first.run([...restore, "--confirm", /"confirm":"([^"]+)"/.exec(plan)?.[1] ?? ""]);
    await restored.start();
    await restored.confirmAccess();
    client = await openClient(t, restored.profile, state);
  };
  const idOf = async (letter: string): Promise<string> => {
    const id = ids.get(letter) ?? (await client.newId("app/probe"));
    ids.set(letter, id);
    return id;
  };
  const get = async (object: string): Promise<string> => {
    try {
      const version = await client.get(object);
      return version.status === "found" ? version.contents.toString() : version.status;
    } catch (error) {
      if (error instanceof LossError) return "lost";
      throw error;
    }
  };
  const answer = async ([verb = "", name = "", letter = "", contents = "", expected]: string[]): Promise<string> => {
    const object = `app/${name}`;
    const expect = expected === undefined ? undefined : BigInt(expected);
    if (verb === "get") return get(object);
    if (verb === "commit") return answerOf(await client.commit(object, Buffer.from(contents), { id: await idOf(letter), expect }));
    if (verb === "delete") return answerOf(await client.delete(object, { id: await idOf(letter) }));
    if (verb === "resolve") return answerOf(await client.resolve(object, await idOf(letter)));
    if (verb === "pending") return String((await client.pending()).filter((intent) => intent.object === object).length);
    const act = new Map<string, () => Promise<unknown>>([
      ["rival", () => first.run(["commit", object, newFile(letter)])],
      ["acknowledge", () => client.acknowledgeLoss(object)],
      ["backup", () => first.run(["backup", "create", backup])],
      ["lose", lose],
      ["block", () => setQuota("1B", "unknown")],
      ["unblock", () => setQuota("unlimited", "committed")],
    ]).get(verb);
    assert.ok(act, `${verb} is no call`);
    await act();
    return "ok";
  };

  for (const line of readFileSync(new URL("../../../../e2e/testdata/client-cases.txt", import.meta.url), "utf8").split("\n")) {
    const [call = "", want] = line.split(" => ");
    if (want) assert.equal(`${call} => ${await answer(call.split(" "))}`, line);
  }
});
