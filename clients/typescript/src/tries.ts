// One bucket pays for each copy, retry and dial. It gains a try in each gap, and one for each call that is served.
// The cluster states the gap and the depth, so whatever is wrong, a fleet adds only what its cluster can afford.

/** These hold until a node has stated others. */
const LEAST_GAP_MS = 1400;
const FULL_DEPTH = 3;
const MOST_GAP_MS = 60_000;
/** A client can save so many tries beyond the depth. It loses them once it is idle, since it may then be one of a crowd. */
const MOST_SAVED = 3;
const IDLE_MS = 10_000;
/** A dial costs a node as much as several calls. One that a machine refuses has cost the cluster next to nothing. */
const DIAL_PRICE = 3;
const REFUSED_PRICE = 0.5;
/** Calls that are refused within this time of a try share it, as if they had waited for it together. */
const SHARED_MS = 100;

/** It reads no clock. All times are in milliseconds. */
export class Tries {
  #gap = LEAST_GAP_MS;
  #depth = FULL_DEPTH;
  /** So many more tries had been spent than gained, at a time. */
  #debt = 0;
  #at = 0;
  #activeAt = -Infinity;
  #retryAt = -Infinity;
  /** These addresses have refused a dial since a call was last served. */
  readonly #refusers = new Set<string>();

  /** A gap of 0 states nothing. */
  hear({ gapMs, depth }: { gapMs: number; depth: number }, now: number): void {
    if (gapMs === 0) return;
    this.#spend(0, now);
    this.#gap = Math.min(Math.max(gapMs, LEAST_GAP_MS), MOST_GAP_MS);
    this.#depth = Math.min(depth, FULL_DEPTH);
  }

  begun(now: number): void {
    this.#spend(0, now);
    if (now - this.#activeAt >= IDLE_MS) this.#debt = Math.max(this.#debt, 0);
    this.#activeAt = now;
  }

  served(now: number): void {
    this.#spend(-1, now);
    this.#activeAt = now;
    this.#refusers.clear();
  }

  /** Pays for sending a call again, and returns when that may be. `last` is what this call got before, if anything. */
  retry(last: number | undefined, now: number): number {
    if (last === this.#retryAt || now > this.#retryAt + SHARED_MS) {
      this.#retryAt = Math.max(this.#allowsAt(this.#depth - 1), now);
      this.#spend(vary(1), now);
    }
    return this.#retryAt;
  }

  /** The depth counts dials too, and a client without any still has the one that its call needs. */
  get dialAt(): number {
    return this.#allowsAt(Math.max(this.#depth - 1, 0) * DIAL_PRICE);
  }

  dialed(now: number): void {
    this.#spend(vary(DIAL_PRICE), now);
  }

  /** Gives back most of a dial's price. An address's first refusal is free, so that a client soon gets through a list of them. */
  refused(address: string, now: number): void {
    this.#spend((this.#refusers.has(address) ? REFUSED_PRICE : 0) - DIAL_PRICE, now);
    this.#refusers.add(address);
  }

  #allowsAt(debt: number): number {
    return this.#at + (this.#debt - debt) * this.#gap;
  }

  #spend(price: number, now: number): void {
    const debt = Math.max(this.#debt - (now - this.#at) / this.#gap, -MOST_SAVED);
    [this.#debt, this.#at] = [Math.max(debt + price, -MOST_SAVED), now];
  }
}

/** Varies a price a little, so that clients which met trouble together drift apart. It is never raised, so the depth holds whole tries. */
function vary(price: number): number {
  return price - Math.random() / 10;
}
