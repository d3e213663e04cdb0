// The removed nodes that the CA has disowned, since a thief may have their folders. A client forgets none.
import type { X509Certificate } from "node:crypto";
import { appendFileSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { check } from "./errors.js";
import type { DisownedNodes } from "./gen/client_pb.js";
import { type Trust, nameIn } from "./trust.js";

export class Disowned {
  readonly #directory: string;
  readonly #trust: Trust;
  /** The names that could not be saved, by their file. */
  readonly #unsaved = new Map<string, string[]>();

  constructor(directory: string, trust: Trust) {
    this.#directory = directory;
    this.#trust = trust;
  }

  checkNode(certificate: X509Certificate): void {
    const name = nameIn(certificate);
    check(![...this.#saved(), ...(this.#unsaved.get(this.#file) ?? [])].includes(name), `${name} has been removed from the cluster`);
  }

  add(news: DisownedNodes): void {
    const saved = this.#saved();
    const names = news.names.filter((name) => !saved.includes(name));
    if (names.length === 0 || !this.#trust.hasSigned(news)) return;
    try {
      // The mark spoils a torn line, which could otherwise spell another name.
      appendFileSync(this.#file, `!\n${names.join("\n")}\n`, { mode: 0o600, flush: true });
    } catch {
      this.#unsaved.set(this.#file, [...new Set([...(this.#unsaved.get(this.#file) ?? []), ...names])]);
    }
  }

  /** Each CA has its own, so that a thief of one's key can't shut out the nodes of the next. */
  get #file(): string {
    return join(this.#directory, `disowned-${this.#trust.keyId}`);
  }

  #saved(): string[] {
    try {
      return readFileSync(this.#file, "utf8").split("\n").slice(0, -1);
    } catch {
      return []; // The next list of nodes brings them again.
    }
  }
}
