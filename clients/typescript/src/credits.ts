// A commit whose caller gives up after it was sent is in doubt, and resolving it costs the cluster as much again.
// So while a node rations, new work waits here for a credit, before it has an intent. The protocol's page has the rules.
import type { Reply } from "./gen/client_pb.js";
import type { Deadline } from "./time.js";

/** A call with this share of its time left goes before newer ones. */
const FRESH_SHARE = 2 / 3;
/** A call that has waited is not begun with less than this left, or than half of its time. */
const LEAST_LEFT_MS = 1000;
/** One call begins once none has for this long. Rationing is forgotten this long after its last credit has lapsed. */
const MOST_STILL_MS = 10_000;

export type Work = "write" | "read";

/** It lets one call begin, with all of its requests. */
export interface Permit {
  /** Throws at the deadline if the node rations, and the call can no longer end in time since a request took so long. */
  require(tookMs: number): Promise<void>;
  /** `used` is false for a write that has sent no commit. No reply has then brought its next credit. */
  end(used: boolean): void;
}

interface Held {
  readonly heldAt: number;
  readonly freshUntil: number;
  readonly hopelessAt: number;
  readonly begin: (permit: Permit) => void;
  readonly deadline: Deadline;
}

async function failAt(deadline: Deadline): Promise<never> {
  await deadline.backOff(0, deadline.leftMs); // A caller that failed at once would only try again at once.
  throw new Error("the cluster is overloaded, so nothing was sent");
}

/** What one connection's node allows of one kind of work. */
class Balance {
  /** This is 0 unless the node rations. Invariant: nothing is held then, or while there are calls to spare. */
  #lapseMs = 0;
  #calls = 0;
  #lapseAt = 0;
  #begunAt = 0;
  #underWay = 0;
  /** The oldest is first. */
  readonly #held = new Set<Held>();
  #timer: NodeJS.Timeout | undefined;

  credit(calls: number, lapseMs: number): void {
    this.#lapseMs = lapseMs;
    this.#lapseAt = performance.now() + lapseMs;
    this.#add(calls);
  }

  open(): void {
    if (this.#lapseMs === 0) return;
    [this.#lapseMs, this.#calls] = [0, 0];
    const now = performance.now();
    for (const held of this.#held) if (now < held.hopelessAt) held.begin(this.#permit(held.deadline, false));
    this.#held.clear();
    clearTimeout(this.#timer);
  }

  async take(deadline: Deadline): Promise<Permit> {
    const now = performance.now();
    if (this.#held.size === 0 && now > this.#lapseAt + MOST_STILL_MS) this.open();
    if (this.#lapseMs === 0) return this.#permit(deadline, false);
    const { leftMs } = deadline;
    const permit = await new Promise<Permit | undefined>((begin) => {
      const hopelessAt = now + leftMs - Math.min(leftMs / 2, LEAST_LEFT_MS);
      const expiry = setTimeout(() => {
        this.#held.delete(held);
        begin(undefined);
      }, deadline.timerFor(hopelessAt - now));
      const held: Held = {
        heldAt: now, freshUntil: now + leftMs * (1 - FRESH_SHARE), hopelessAt, deadline,
        begin: (given) => {
          clearTimeout(expiry);
          begin(given);
        },
      };
      this.#held.add(held);
      this.#add(0);
    });
    return permit ?? failAt(deadline);
  }

  /** Hands credits to the calls that wait. One call begins without, if credits have stopped coming. */
  #add(calls: number): void {
    this.#calls += calls;
    const now = performance.now();
    while (this.#calls > 0 || now >= this.#probeAt()) {
      const next = this.#next(now);
      if (!next) break;
      this.#held.delete(next);
      this.#calls = Math.max(this.#calls - 1, 0);
      [this.#begunAt, this.#lapseAt] = [now, now + this.#lapseMs];
      next.begin(this.#permit(next.deadline, true));
    }
    this.#calls = Math.min(this.#calls, this.#underWay + 1);
    clearTimeout(this.#timer);
    if (this.#held.size > 0) this.#timer = setTimeout(() => { this.#add(0); }, this.#probeAt() - now).unref();
  }

  #probeAt(): number {
    const [oldest] = this.#held;
    return Math.min(this.#lapseAt, Math.max(oldest?.heldAt ?? Infinity, this.#begunAt) + MOST_STILL_MS);
  }

  /** Returns the oldest call that is fresh, or else the newest that may still end in time. */
  #next(now: number): Held | undefined {
    let newest: Held | undefined;
    for (const held of this.#held) {
      if (now < held.freshUntil) return held;
      if (now < held.hopelessAt) newest = held;
    }
    return newest;
  }

  #permit(deadline: Deadline, paid: boolean): Permit {
    this.#underWay++;
    return {
      require: async (tookMs) => {
        if (this.#lapseMs > 0 && deadline.leftMs < Math.min(tookMs, LEAST_LEFT_MS)) await failAt(deadline);
      },
      end: (used) => {
        this.#underWay--;
        if (paid && !used && this.#lapseMs > 0) this.#add(1);
      },
    };
  }
}

/** What one connection's node allows. */
export class Credits {
  readonly #balances = { write: new Balance(), read: new Balance() };

  /** Takes every reply and notice. */
  hear({ tag, credit }: Reply): void {
    if (!credit && tag !== 0n) this.open();
    else if (credit?.lapseMs) this.#balances[credit.forReads ? "read" : "write"].credit(credit.calls, credit.lapseMs);
  }

  open(): void {
    this.#balances.write.open();
    this.#balances.read.open();
  }

  /** Returns once a new call may begin, and throws at the deadline if it never may. */
  take(work: Work, deadline: Deadline): Promise<Permit> {
    return this.#balances[work].take(deadline);
  }
}
