// Sends a request to one node after another, until one has an answer.
import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Connection, type ConnectionError, type RequestInit } from "./connection.js";
import type { Permit, Work } from "./credits.js";
import type { Disowned } from "./disowned.js";
import { StatusError } from "./errors.js";
import { type Hello, type NodeList, type Proof, type Reply, Reply_Status as Status } from "./gen/client_pb.js";
import { FIRST_PATIENCE_MS, MOST_PATIENCE_MS, Patience } from "./patience.js";
import { type Profile, parseAddress, reread } from "./profile.js";
import { AuthorityClock, type Deadline } from "./time.js";
import { Tries } from "./tries.js";
import { Views } from "./views.js";

export function statusError({ status, detail }: Reply): StatusError {
  const names: Partial<Record<number, string>> = Status;
  return new StatusError(names[status] ?? `status ${status}`, detail);
}

export class Nodes {
  readonly clock = new AuthorityClock();
  readonly #patience = new Patience();
  readonly #tries = new Tries();
  readonly #latestProofs: () => Promise<Proof[]>;
  readonly #disowned: Disowned;
  #profile: Profile;
  #addresses: readonly string[];
  #edition = 0n;
  #current: Connection | undefined;
  /** The price of its dial has been settled, now that it has ended. */
  #settled: Connection | undefined;
  /** These may still have calls under way. */
  #retired: Connection[] = [];
  #views = new Views();
  readonly #closed = new AbortController();
  #readingProofs: Promise<Proof[]> | undefined;
  #lastProofs: Proof[] = [];

  /** `latestProofs` is for a node that waits for an admin's word, since a proof from beyond its disks shows a rollback. */
  constructor(profile: Profile, latestProofs: () => Promise<Proof[]>, disowned: Disowned) {
    setMaxListeners(0, this.#closed.signal); // Any number of calls may pause.
    this.#disowned = disowned;
    this.#latestProofs = latestProofs;
    this.#profile = profile;
    this.#addresses = profile.addresses;
  }

  /** Those of the connection, unless it has ended. */
  get views(): Views | undefined {
    return this.#current?.usable === false ? undefined : this.#views;
  }

  /** Returns the first reply whose status doesn't ask for the request to be sent again. */
  async ask(request: RequestInit, deadline: Deadline): Promise<Reply> {
    const refusals = new Map<string, ConnectionError>();
    let patienceMs = FIRST_PATIENCE_MS;
    let trouble = "no reply came";
    let retryAt: number | undefined;
    this.#tries.begun(performance.now());
    for (let tries = 0; !deadline.passed; tries++) {
      const connection = await this.#connection(deadline);
      if (!connection) {
        if (tries === 0) trouble = this.#current?.failure?.message ?? trouble;
        break;
      }
      const started = performance.now();
      const reply = await connection.ask(request, deadline, patienceMs);
      if (reply) {
        if (reply.status !== Status.BUSY && reply.status !== Status.UNAVAILABLE) {
          this.#tries.served(performance.now());
          return reply;
        }
        trouble = statusError(reply).message;
      } else if (connection.failure?.lasting) {
        refusals.set(connection.address, connection.failure);
        if (this.#addresses.every((address) => refusals.has(address))) throw connection.failure;
      } else {
        // A try that the deadline has cut short tells less than the one before it.
        if (connection.failure || tries === 0) trouble = connection.failure?.message ?? `${connection.address}: no reply came`;
        // The link may only be slow.
        if (performance.now() - started >= patienceMs) patienceMs = Math.min(2 * patienceMs, MOST_PATIENCE_MS);
      }
      // If the connection has gone, the next dial pays.
      if (connection.usable && deadline.leftMs > 0) retryAt = this.#tries.retry(retryAt, performance.now());
      await deadline.backOff(tries, reply?.retryAfterMs);
      await this.#pause(deadline, (retryAt ?? 0) - performance.now());
    }
    throw new Error(["time ran out", trouble, ...[...refusals.values()].map(({ message }) => message)].join("; "));
  }

  /** Holds new work back while the node rations. */
  async admit(work: Work, deadline: Deadline): Promise<Permit | undefined> {
    return this.#current?.credits.take(work, deadline);
  }

  close(): void {
    this.#closed.abort();
    for (const connection of [...this.#retired, this.#current]) connection?.close(new Error("the client is closed"));
  }

  /** Returns nothing if the deadline passes before the bucket allows a dial. The first dial is free, since a call has asked for it. */
  async #connection(deadline: Deadline): Promise<Connection | undefined> {
    do {
      if (this.#closed.signal.aborted) throw new Error("the client is closed");
      const [last, now] = [this.#current, performance.now()];
      if (!last) return this.#dial();
      if (last.usable) return last;
      if (last.failure?.refused && last !== this.#settled) this.#tries.refused(last.address, now);
      this.#settled = last;
      if (now >= this.#tries.dialAt) {
        this.#tries.dialed(now);
        return this.#dial();
      }
      await this.#pause(deadline, this.#tries.dialAt - now);
    } while (!deadline.passed);
    return undefined;
  }

  /** Closing the client ends the pause, which may be as long as a gap. */
  async #pause(deadline: Deadline, ms: number): Promise<void> {
    if (ms > 0) await sleep(deadline.timerFor(ms), undefined, { signal: this.#closed.signal }).catch(() => undefined);
  }

  #dial(): Connection {
    const last = this.#current;
    if (last) this.#retired = [...this.#retired, last].filter(({ failure }) => !failure);
    const next = last ? this.#addresses.indexOf(last.address) + 1 : Math.floor(Math.random() * this.#addresses.length);
    const address = this.#addresses[next % this.#addresses.length] ?? "";
    const views = (this.#views = new Views());
    const onHello = (hello: Hello): void => {
      this.clock.observe(hello.timeMs, hello.earliestMs);
      this.#tries.hear(hello, performance.now());
      this.#learn(hello.nodes, address);
    };
    const newest = reread(this.#profile).then((profile) => this.#follow(profile));
    const connection = new Connection(address, newest, this.#disowned, this.#patience, onHello, (reply) => {
      if (reply.wantsProofs) void this.#showProofs(connection);
      this.clock.observe(reply.keys?.timeMs, reply.earliestMs);
      this.#learn(reply.nodes, address);
      views.hear(reply, this.clock.isLossFloor(reply.earliestMs));
    });
    return (this.#current = connection);
  }

  /** The next connection may go to an address that the profile has gained. */
  #follow(profile: Profile): Profile {
    const dropped = this.#profile.addresses.filter((address) => !profile.addresses.includes(address));
    if (dropped.length > 0 || profile.addresses.some((address) => !this.#addresses.includes(address))) {
      this.#addresses = [...new Set([...profile.addresses, ...this.#addresses.filter((address) => !dropped.includes(address))])].sort();
    }
    return (this.#profile = profile);
  }

  /** Reading the proofs may outlast a connection, so each gets the last ones that were read, too. */
  async #showProofs(connection: Connection): Promise<void> {
    const show = (): void => {
      for (const value of this.#lastProofs) connection.tell({ call: { case: "showProof", value } });
    };
    show();
    this.#lastProofs = await (this.#readingProofs ??= this.#latestProofs());
    this.#readingProofs = undefined;
    show();
  }

  #learn(nodes: NodeList | undefined, from: string): void {
    if (nodes?.disowned) this.#disowned.add(nodes.disowned);
    if (!nodes || nodes.edition < this.#edition) return;
    nodes.addresses.forEach(parseAddress);
    this.#edition = nodes.edition;
    // Sorted, so that going on to the next address reaches them all, whichever node named them.
    this.#addresses = [...new Set([...this.#profile.addresses, from, ...nodes.addresses])].sort();
  }
}
