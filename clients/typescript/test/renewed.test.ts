// Profiles whose certificates come from the cluster's online issuer.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { Cluster, newFile, newPath, openClient } from "./cluster.js";

const cluster = new Cluster();
before(() => cluster.start("--nodes", "1", "--anchors", "1"));
after(() => cluster.stop());

const CONTENTS = Buffer.from("contents");

test("a profile from join works, and so does its renewal", async (t) => {
  const profile = newPath();
  const token = (await cluster.run(["token", "create", "--write", "fleet/{name}/"])).toString().trim();
  await cluster.run(["join", "a1", "--token", token, "--out", profile]);
  assert.equal((await (await openClient(t, profile)).commit("fleet/a1/x", CONTENTS)).outcome, "committed");
  await cluster.run(["renew", "--self", "--profile", profile]);
  assert.equal((await (await openClient(t, profile)).commit("fleet/a1/x", CONTENTS)).outcome, "committed");
});

// The two certificates have other rights, which shows the one in use without a wait for an expiry.
test("an enrolled profile's renewed certificate is used, unless it expires first", async (t) => {
  const profile = newPath();
  await cluster.run(["enroll", "shop", "--write", "shop/", "--valid-for", "1h", "--out", profile]);
  const longer = newFile(readFileSync(profile));
  await cluster.run(["renew", longer, "--valid-for", "2h"]);
  await cluster.run(["renew", profile, "--valid-for", "1h"]);
  await cluster.run(["enroll", "shop", "--write", "shop/", "--write", "wider/", "--out", newPath()]);
  await cluster.run(["issuer", "allow", "shop"]);
  await cluster.run(["renew", "--self", "--profile", profile]);
  assert.equal((await (await openClient(t, profile)).commit("wider/x", CONTENTS)).outcome, "committed");

  const firstCertificate = /^certificate = [^]*?END CERTIFICATE/m;
  const outlasted = newFile(readFileSync(profile, "utf8").replace(firstCertificate, firstCertificate.exec(readFileSync(longer, "utf8"))?.[0] ?? ""));
  await assert.rejects((await openClient(t, outlasted)).get("wider/x"), /may not read/);
});
