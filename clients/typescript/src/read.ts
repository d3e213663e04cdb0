// Getting one version, with its contents.
import type { Calls } from "./calls.js";
import { equal } from "./bytes.js";
import { check } from "./errors.js";
import { unseal } from "./seal.js";
import { sameHead } from "./statement.js";
import { type Committed, attribute, judge } from "./verdict.js";

export type Version =
  | { readonly status: "found"; readonly contents: Buffer; readonly verdict: Committed }
  /** The object has no such version, as of this call. If the version is a deletion, that has a verdict. */
  | { readonly status: "absent"; readonly verdict?: Committed }
  /** A retention has dropped the contents, and the receipt too if there is no verdict. */
  | { readonly status: "dropped"; readonly verdict?: Committed };

/** `from` is 0 for the head. */
export async function get(calls: Calls, from: bigint, authors = false): Promise<Version> {
  const { statement: state, reply } = await calls.read(from, authors);
  const { head } = state;
  if (head.version === 0n || head.version < from) return { status: "absent" };
  const wanted = from === 0n ? head.version : from;

  const proven = calls.proven(reply, 1, ["receipt", "horizon"]);
  const { statement } = proven;
  if (statement.kind === "horizon") {
    check(statement.head.version >= wanted, "the horizon is below the version that was asked for");
    const next = calls.proven(reply, 2, ["receipt"]).statement;
    check(equal(next.previous, statement.head.hash), "the receipt doesn't follow the horizon");
    return { status: "dropped" };
  }
  check(statement.head.version === wanted, "the receipt is of another version");
  check(wanted < head.version || sameHead(statement.head, head), "the receipt is not the head's");

  const bare = judge(calls.salted(proven));
  const [sealed] = reply.contents;
  check(bare?.outcome === "committed" && sealed, "the reply lacks the version's contents");
  const verdict = reply.proofs.length > 2 ? attribute(bare, statement, calls.proven(reply, 2, ["authorship"])) : bare;
  if (verdict.receipt.deleted) return { status: "absent", verdict };
  if (!sealed.transaction) return { status: "dropped", verdict };
  const contents = unseal(calls.cluster.trust.cluster, statement, sealed.transaction, sealed.key, calls.keys.secret);
  return { status: "found", contents, verdict };
}
