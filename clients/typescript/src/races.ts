// A commit on an expected version has only one attempt, so its next try is another call, which may never come. The object stands idle
// during a turn, so such a commit asks for one only if its caller has shown that it comes back at once, on a head that can win.
import type { Statement } from "./statement.js";

const MAX_OBJECTS = 16_384;
/** A caller that spends longer than this and a round trip between its calls is backing off. */
const MAX_PAUSE_MS = 5;
/** This is for the sync of the next intent, and a busy processor. */
const SLACK_MS = 200;
const MAX_TURN_MS = 5000;

/** What an object's callers have done since a commit on it was closed. */
interface Race {
  readonly head: bigint;
  readonly closedAt: number;
  readonly roundTripMs: number;
  /** So many prompt retries in a row were closed. */
  readonly retries: number;
  heardAt: number;
  pausedMs: number;
}

export interface Turn {
  readonly persists?: true;
  readonly turnMs?: number;
}

export class Races {
  readonly #byObject = new Map<string, Race>();

  /** Takes the answer to a commit on an expected version. */
  noteVerdict({ object, kind, reason, head }: Statement, expected: bigint, roundTripMs: number, { persists }: Turn): void {
    const retries = persists ? (this.#byObject.get(object)?.retries ?? 0) + 1 : 0;
    this.#byObject.delete(object);
    if (kind !== "closure" || reason === "resolved" || head.version < expected) return;
    const now = performance.now();
    this.#byObject.set(object, { head: head.version, closedAt: now, roundTripMs, retries, heardAt: now, pausedMs: 0 });
    const [oldest] = this.#byObject.keys();
    if (oldest !== undefined && this.#byObject.size > MAX_OBJECTS) this.#byObject.delete(oldest);
  }

  noteCall(object: string): void {
    const race = this.#byObject.get(object);
    if (race) race.pausedMs += performance.now() - race.heardAt;
    this.noteReply(object);
  }

  noteReply(object: string): void {
    const race = this.#byObject.get(object);
    if (race) race.heardAt = performance.now();
  }

  /** Returns the field with which a read says that it may be made in a turn. */
  turnForRead(object: string): Turn {
    return this.#byObject.has(object) ? { persists: true } : {};
  }

  /** Returns the fields with which such a commit asks for a turn, if it should. */
  turnFor(object: string, expected: bigint): Turn {
    const race = this.#byObject.get(object);
    if (!race || expected < race.head || race.pausedMs > MAX_PAUSE_MS + race.roundTripMs) return {};
    const needsMs = SLACK_MS + 2 * race.roundTripMs + 1.5 * (performance.now() - race.closedAt);
    // The first two retries may lose whatever their turns are. After that the turns were probably too short.
    return { persists: true, turnMs: Math.ceil(Math.min(needsMs * 2 ** Math.max(race.retries - 1, 0), MAX_TURN_MS)) };
  }
}
