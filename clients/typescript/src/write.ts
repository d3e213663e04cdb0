// Committing and resolving. Whatever these throw leaves the outcome unknown.
import { randomBytes } from "node:crypto";
import { create } from "@bufbuild/protobuf";
import { type Bytes, EMPTY, equal } from "./bytes.js";
import type { Answer, Calls } from "./calls.js";
import { check } from "./errors.js";
import { type Transaction, TransactionSchema } from "./gen/client_pb.js";
import type { Intents } from "./intents.js";
import { type Contents, digestOf, isProvisional, isRetired, provisionalWraps, rewrap, seal } from "./seal.js";
import { type Digests, concerns } from "./statement.js";
import { type ProvenVerdict, judge } from "./verdict.js";
import type { HeldView, Hints } from "./views.js";

/** A leader takes no attempt after this one. */
const LAST_ATTEMPT = 4096;

export interface Change {
  readonly id: Bytes;
  readonly contents: Contents;
  readonly expect: bigint | undefined;
}

/** `view` is there if the caller has only just got one. */
export async function commit(calls: Calls, intents: Intents, change: Change, view?: HeldView): Promise<ProvenVerdict> {
  const { id, contents, expect } = change;
  const subject = { object: calls.object, id };
  const intend = async (attempt: number, { head, fence }: Hints, provisional = false, kept?: Transaction): Promise<Transaction> => {
    const { epoch = 0, number = 0n, nonce = 0n } = fence ?? {};
    const transaction = create(TransactionSchema, {
      id,
      attempt,
      expected: expect === undefined ? { version: head?.version, hash: head?.hash } : { version: expect },
      replaces: { epoch, number, nonce },
      writer: { epoch, number: number + 1n, nonce: randomBytes(8).readBigUInt64BE() },
      ...(kept ? { digest: kept.digest, ciphertext: kept.ciphertext, wraps: kept.wraps } : seal(calls.keys, subject, contents)),
    });
    if (provisional) transaction.wraps = provisionalWraps(calls.keys, transaction.wraps);
    await intents.save({ object: calls.object, transaction });
    return transaction;
  };

  let transaction = (await intents.find(subject))?.transaction;
  // An expected version allows only one attempt, which retired keys would close. A stored intent may be for other contents.
  const resealable = !transaction && expect !== undefined;
  if (!transaction) {
    view ??= await calls.view(expect);
    let hints: Hints = view;
    if (expect !== undefined && (hints.head?.version ?? 0n) < expect) hints = (await calls.read()).statement;
    transaction = await intend(expect === undefined ? 1 : 0, hints, view.provisional);
  }

  for (let refusals = 1; ; refusals++) {
    const answer = await send(calls, intents, transaction, contents, resealable);
    // Not the transaction's digest: a stored intent may be for other contents than the caller's.
    const ours = { digest: digestOf(answer.proof.salt, contents), change: EMPTY };
    if (answer.statement.kind !== "refusal" || !concerns(answer.statement, ours)) return settle(calls, intents, answer, ours, transaction);
    const { statement, reply } = answer;
    check(statement.attempt >= transaction.attempt, "the refusal is of an earlier attempt");
    // The ID was first used without an expected version, and another attempt could not honour this one.
    if (expect !== undefined) return settle(calls, intents, await calls.resolve(id), ours);
    if (statement.attempt >= LAST_ATTEMPT) return settle(calls, intents, await calls.resolve(id), ours);
    // During a turn the other writers wait for this one.
    if (!reply.turn && refusals % 3 === 0) await calls.deadline.backOff(refusals / 3);
    const hints = { head: reply.head ?? statement.head, fence: reply.fence ?? statement.fence };
    const reusable: boolean = reply.ciphertextKept && !isProvisional(transaction) && transaction.wraps[0]?.generation === calls.keys.active;
    transaction = await intend(statement.attempt + 1, hints, false, reusable ? transaction : undefined);
  }
}

/**
 * A transaction that is turned back is sent again with new wraps, and the same writer. Either copy may commit, but not both.
 * If it is resealable and its keys turn out to be retired, the caller's contents are sealed again, once.
 * So are they if they are the transaction's own, and no key opens its wrap any more.
 */
async function send(calls: Calls, intents: Intents, transaction: Transaction, contents: Contents, resealable: boolean): Promise<Answer> {
  const answer = await calls.commit(transaction, resealable);
  if (answer === "overtaken") return calls.resolve(transaction.id);
  if ("statement" in answer) return answer;
  const { object } = calls;
  const subject = { object, id: transaction.id };
  const reseals = resealable && isRetired(transaction, calls.keys);
  const resealed = (): Transaction | undefined => {
    const sealed = seal(calls.keys, subject, contents);
    return equal(sealed.digest, transaction.digest) ? { ...transaction, ...sealed } : undefined;
  };
  const rewrapped = reseals ? resealed() : (rewrap(calls.keys, subject, transaction, answer.oldKey) ?? resealed());
  if (!rewrapped) return calls.resolve(transaction.id);
  await intents.save({ object, transaction: rewrapped });
  return send(calls, intents, rewrapped, contents, resealable && !reseals);
}

export async function resolve(calls: Calls, intents: Intents, id: Bytes, creation: boolean): Promise<ProvenVerdict> {
  const subject = { object: calls.object, id };
  // A damaged intent counts as lost, so the verdict is that of whichever contents used the ID.
  const damaged = await intents.isDamaged(subject);
  const intent = damaged ? undefined : await intents.find(subject);
  // A closure on a misspelt object would pass for the verdict of a change that may have committed.
  const unheardOf = !creation && !intent && !damaged && !calls.cluster.heads.get(calls.object);
  if (unheardOf && ((await intents.knows(id)) || (await calls.cluster.heads.knows(id))) && (await calls.read()).statement.head.version === 0n) {
    const decided = await calls.lookup(id); // Then there is nothing left to close.
    if (decided) return settle(calls, intents, decided, undefined);
    throw new Error(`${JSON.stringify(calls.object)} has no version, and this ID was used on another object: see pending(), or resolve it as a creation`);
  }
  return settle(calls, intents, await calls.resolve(id), intent?.transaction);
}

/** A refusal of the `stored` contents leaves their intent, since another attempt can still commit them. */
async function settle(calls: Calls, intents: Intents, answer: Answer, ours: Digests | undefined, stored?: Digests): Promise<ProvenVerdict> {
  const verdict = judge(answer, ours);
  check(verdict, "a refusal is no verdict");
  await calls.renewProof(answer);
  if (answer.statement.kind === "refusal" && stored && concerns(answer.statement, stored)) return verdict;
  // An intent that stays only asks for the same verdict again, so an error here must not hide this one.
  await intents.drop(answer.statement).catch(() => undefined);
  return verdict;
}
