// The protocol's calls on one object, with their proofs verified.
import { randomBytes } from "node:crypto";
import { type Bytes, equal } from "./bytes.js";
import type { RequestInit } from "./connection.js";
import type { Permit, Work } from "./credits.js";
import { LossError, check } from "./errors.js";
import { type Keys, type Reply, Reply_Status as Status, type Transaction } from "./gen/client_pb.js";
import type { Heads } from "./heads.js";
import { checkObjectName } from "./names.js";
import { type Nodes, statusError } from "./nodes.js";
import type { Notices } from "./notice.js";
import type { Races, Turn } from "./races.js";
import { firstKeyOf, isProvisional, isRetired, saltOf } from "./seal.js";
import { type Head, type Kind, sameHead } from "./statement.js";
import { Deadline } from "./time.js";
import type { Proven, Trust } from "./trust.js";
import type { HeldView, Hints } from "./views.js";

/** A verdict waits at most this long for a later epoch's proof. */
const RENEWAL_MS = 2000;

type Call = RequestInit["call"];

export interface Cluster {
  readonly nodes: Nodes;
  readonly trust: Trust;
  readonly heads: Heads;
  readonly notices: Notices;
  readonly races: Races;
}

/** A reply, with its first proof. */
export interface Answer extends Proven {
  readonly reply: Reply;
}

/** A shard has answered a transaction with no verdict, since it has another active key. */
export interface TurnedBack {
  /** This opens the first wrap, which the shard's keys may no longer do. */
  readonly oldKey: Bytes | undefined;
}

/** It lasts for one of the client's operations. */
export class Calls {
  #keys: Keys | undefined;
  #firstFence: Transaction["replaces"];
  #permit: Permit | undefined;
  /** A request has been sent whose reply brings the next credit. */
  #usedPermit = false;

  constructor(
    readonly cluster: Cluster,
    readonly object: string,
    readonly deadline: Deadline,
  ) {
    checkObjectName(object);
    cluster.races.noteCall(object);
  }

  /** The first reply brings them. */
  get keys(): Keys {
    check(this.#keys, "the reply has no keys");
    return this.#keys;
  }

  /** Waits while the node rations. One permit covers all of the operation's requests, until `end`. */
  async admit(work: Work): Promise<void> {
    this.#permit = await this.cluster.nodes.admit(work, this.deadline);
    this.#usedPermit = work === "read";
  }

  end(): void {
    this.#permit?.end(this.#usedPermit);
    this.#permit = undefined;
  }

  /** Gets what a commit starts from. That costs a round trip only if the connection has not brought it already. */
  async view(expect: bigint | undefined): Promise<HeldView> {
    await this.admit("write");
    const held = this.cluster.nodes.views?.held(this.object);
    // There is no second attempt on an expected version, so a fence that went with another head won't do.
    if (held && (expect === undefined || expect === held.head?.version)) {
      this.#keys = held.keys;
      return held;
    }
    const began = performance.now();
    const { head, fence } = await this.prepare();
    await this.#permit?.require(performance.now() - began);
    return { head, fence, keys: this.keys, provisional: false };
  }

  prepare(): Promise<Reply> {
    return this.#call(() => ({ case: "prepare", value: {} }), (reply) => {
      this.#keep(reply);
      return reply;
    });
  }

  /** A provisional transaction may be turned back. With `wouldReseal`, so may one whose keys are retired. */
  async commit(transaction: Transaction, wouldReseal: boolean): Promise<Answer | TurnedBack | "overtaken"> {
    // An attempt names the fence of the first refusal. The shard turns it back if this name has opened the object since.
    const beginning = this.#firstFence;
    this.#usedPermit = true;
    const ownKey = this.#keys && firstKeyOf(transaction, this.#keys);
    const [{ races }, expected, began] = [this.cluster, transaction.expected?.version ?? 0n, performance.now()];
    const turn = transaction.attempt === 0 ? races.turnFor(this.object, expected) : {};
    const answer = await this.#call<Answer | TurnedBack | "overtaken">(() => ({ case: "commit", value: transaction }), (reply, seen) => {
      if (reply.lastOpen) return "overtaken";
      return reply.proofs.length === 0 && (isProvisional(transaction) || (wouldReseal && isRetired(transaction, this.keys)))
        ? { oldKey: reply.contents[0]?.key ?? ownKey }
        : this.#decision(reply, seen, transaction.id, ["receipt", "closure", "refusal"]);
    }, { wouldReseal, beginning, ...turn });
    if (answer === "overtaken") return answer;
    if ("statement" in answer) this.#firstFence ??= answer.reply.fence;
    if (transaction.attempt === 0 && "statement" in answer) races.noteVerdict(answer.statement, expected, performance.now() - began, turn);
    return answer;
  }

  resolve(id: Bytes): Promise<Answer> {
    return this.#call(() => ({ case: "resolve", value: { id } }), (reply, seen) => this.#decision(reply, seen, id, ["receipt", "closure"]));
  }

  /** Gets the ID's verdict, if it has one, and changes nothing. */
  async lookup(id: Bytes): Promise<Answer | undefined> {
    const { answer } = await this.#call(() => ({ case: "lookup", value: { id } }), (reply, seen) => ({
      answer: reply.proofs.length === 0 ? undefined : this.#decision(reply, seen, id, ["receipt", "closure"]),
    }));
    return answer;
  }

  /**
   * If the kept proof is a receipt that a later epoch has just repeated, this gets that epoch's state in its place. Once a retention has
   * dropped the version, the receipt could show only a possible loss. The verdict is proven already, so a failure here is ignored.
   */
  async renewProof({ statement, reply }: Answer): Promise<void> {
    const [kept, epoch] = [this.cluster.heads.get(this.object), reply.fence?.epoch ?? 0];
    if (statement.kind !== "receipt" || !kept || !sameHead(kept.statement.head, statement.head) || kept.statement.epoch >= epoch) return;
    this.cluster.heads.noteEpoch(kept, epoch);
    await this.deadline.wait(new Calls(this.cluster, this.object, new Deadline(RENEWAL_MS)).read().catch(() => undefined));
  }

  /** Gets a fresh state. With `from`, that version and its contents follow in the reply. */
  read(from?: bigint, authors = false): Promise<Answer> {
    const range = from === undefined ? {} : { from, limit: 1, contents: true, authors };
    let nonce: Bytes;
    const next = (): Call => {
      nonce = randomBytes(16);
      return { case: "read", value: { nonce, ...range } };
    };
    return this.#call(next, (reply, seen) => {
      const state = this.proven(reply, 0, ["state"], nonce);
      const { head } = state.statement;
      if (seen && head.version <= seen.statement.head.version && !sameHead(head, seen.statement.head)) return undefined;
      this.cluster.heads.note(state, seen);
      // A read does not show that this client may write the object, so it only renews a view.
      if (this.cluster.nodes.views?.has(this.object)) this.#keep(state.statement);
      return { ...state, reply };
    }, this.cluster.races.turnForRead(this.object));
  }

  /** Verifies one of a reply's proofs, and that it is about what was asked. */
  proven(reply: Reply, index: number, kinds: Kind[], id?: Bytes): Proven {
    const proof = reply.proofs[index];
    check(proof, "the reply lacks a proof");
    const { statement } = this.cluster.trust.verify(proof);
    check(statement.object === this.object, "the proof is about another object");
    check(kinds.includes(statement.kind), `the proof is a ${statement.kind}, not a ${kinds.join(" or ")}`);
    check(!id || equal(statement.id, id), "the proof answers another request");
    return { statement, proof };
  }

  /** Adds the salt that a verdict's exported proof has. */
  salted({ statement, proof }: Proven): Proven {
    return { statement, proof: { ...proof, salt: saltOf(this.keys.secret, statement) } };
  }

  #decision(reply: Reply, seen: Proven | undefined, id: Bytes, kinds: Kind[]): Answer {
    const proven = this.proven(reply, 0, kinds, id);
    this.cluster.heads.note(proven, seen);
    this.#keep(reply.head ? reply : proven.statement);
    return { ...this.salted(proven), reply };
  }

  #keep({ head, fence }: Hints): void {
    this.cluster.nodes.views?.keep(this.object, { keys: this.keys, head, fence });
  }

  /** `accept` takes an OK reply, and returns nothing if that contradicts the request's seen head. */
  async #call<T>(next: () => Call, accept: (reply: Reply, seen: Proven | undefined) => T | undefined, fields: Turn & Pick<RequestInit, "wouldReseal" | "beginning"> = {}): Promise<T> {
    const { object, deadline } = this;
    const { nodes, heads } = this.cluster;
    let vouched: { head: Head; epoch: number } | undefined;
    for (let tries = 0; ; tries++) {
      const loss = heads.losses.get(object);
      if (loss) throw loss;
      // Proofs that other processes store from now on are left to later calls, or this one might never be sent.
      const [seen, unjudged] = [heads.get(object), heads.unjudged(object)];
      if (unjudged.length > 0) {
        await Promise.all(unjudged.map((proven) => this.#judge(proven)));
        if (heads.losses.has(object) || heads.unjudged(object).some((proven) => unjudged.includes(proven))) continue;
      }
      const seenEpoch = seen && vouched && sameHead(vouched.head, seen.statement.head) ? vouched.epoch : seen && heads.epochOf(seen);
      const ownAcknowledgement = this.cluster.notices.own;
      const request = { object, call: next(), seen: seen?.statement.head, seenEpoch, keyGeneration: this.#keys?.active, ownAcknowledgement, ...fields };
      const reply = await nodes.ask(request, deadline);
      this.cluster.races.noteReply(object);
      // Another call has heard from a later epoch meanwhile, so this answer may be of a lost version.
      if ((heads.get(object)?.statement.epoch ?? 0) > Math.max(seenEpoch ?? 0, seen?.statement.epoch ?? 0)) continue;
      if (reply.status === Status.OK) {
        if (reply.keys && reply.keys.active >= (this.#keys?.active ?? 0n)) this.#keys = reply.keys;
        const accepted = accept(reply, seen);
        if (accepted) return accepted;
      } else if (reply.status === Status.UNACKNOWLEDGED) {
        await this.#takeNotice(reply);
        await deadline.backOff(tries);
        continue;
      } else if (reply.status !== Status.DIVERGED) {
        throw statusError(reply);
      }
      check(seen, "the shard says that it lacks a head, but none was sent");
      const epoch = await this.#sendEvidence(seen);
      vouched = epoch === undefined ? undefined : { head: seen.statement.head, epoch };
      await deadline.backOff(tries);
    }
  }

  /** Has the shard judge a proof, or waits for the call that is doing so. If that one fails, the proof stays unjudged. */
  async #judge(proven: Proven): Promise<void> {
    const { judging } = this.cluster.heads;
    const another = judging.get(proven);
    if (another && !this.deadline.passed) {
      await this.deadline.wait(another);
      return;
    }
    const own = this.#sendEvidence(proven).finally(() => judging.delete(proven));
    judging.set(proven, own.catch(() => undefined));
    await own;
  }

  /** Throws the notice of a loss, unless the application has acknowledged that and only the cluster has yet to hear. */
  async #takeNotice(reply: Reply): Promise<void> {
    const { notices } = this.cluster;
    const { epoch } = this.proven(reply, 0, ["possible loss"]).statement;
    if (epoch <= notices.acknowledged) return notices.tellCluster(this.deadline);
    notices.told.set(this.object, epoch);
    throw new LossError(this.object, 0n, undefined, true, epoch);
  }

  /** Returns the shard's epoch, if it has the head after all. */
  async #sendEvidence(evidence: Proven): Promise<number | undefined> {
    const { statement: seen, proof } = evidence;
    const { object, deadline } = this;
    const { nodes, heads } = this.cluster;
    const reply = await nodes.ask({ object, ownAcknowledgement: this.cluster.notices.own, call: { case: "evidence", value: proof } }, deadline);
    if (reply.status !== Status.OK) throw statusError(reply);
    if (reply.proofs.length === 0) {
      heads.vouch(evidence);
      return reply.fence?.epoch;
    }
    const loss = this.proven(reply, 0, ["loss", "bare loss", "possible loss"]).statement;
    check(equal(loss.digest, seen.head.hash) && loss.epoch > seen.epoch, "the loss is not of the head that this client has seen");
    // The application may have acknowledged it while this call was under way.
    if (heads.has(evidence)) {
      const surviving = loss.kind === "loss" ? loss.head.version : undefined;
      if (reply.wantsAcknowledgement) this.cluster.notices.told.set(object, loss.epoch);
      heads.losses.set(object, new LossError(object, seen.head.version, surviving, loss.kind === "possible loss", loss.epoch));
    }
    return undefined;
  }
}
