// What happens to a profile that other users can read.
import assert from "node:assert/strict";
import { chmodSync, copyFileSync, mkdtempSync, rmSync, statSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { makePrivate } from "../src/private.js";
import { Cluster, openClient } from "./cluster.js";

const cluster = new Cluster();
before(() => cluster.start("--nodes", "1", "--anchors", "1"));
after(() => cluster.stop());

test("a profile is made private if every user can reach it", async (t) => {
  const directory = mkdtempSync("/tmp/ledgerlock-public-"); // TMPDIR may be a private directory.
  t.after(() => {
    rmSync(directory, { recursive: true });
  });
  const profile = join(directory, "app.toml");
  copyFileSync(cluster.profile, profile);
  chmodSync(profile, 0o644);
  await openClient(t, profile);
  assert.equal(statSync(profile).mode & 0o777, 0o644);
  chmodSync(directory, 0o755);
  await openClient(t, profile);
  assert.equal(statSync(profile).mode & 0o777, 0o640);
});

test("a key that can't be made private is refused", { skip: process.platform !== "linux" }, async () => {
  await assert.rejects(makePrivate("/proc/self/status"), /open to every user/); // Not even root can change its mode.
});
