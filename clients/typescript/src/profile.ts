// The TOML file that `ledgerlock enroll` or `ledgerlock join` writes.
import { X509Certificate } from "node:crypto";
import { readFile } from "node:fs/promises";
import { dirname, resolve } from "node:path";
import { type SecureContext, createSecureContext } from "node:tls";
import { TomlError, parse } from "smol-toml";
import { messageOf } from "./errors.js";
import { makePrivate } from "./private.js";
import { Trust } from "./trust.js";

export interface Profile {
  readonly path: string;
  readonly addresses: readonly string[];
  readonly trust: Trust;
  readonly identity: SecureContext;
  /** The certificate's subject, which has the client's name. */
  readonly subject: string;
  /** The nodes that were disowned when the certificate was made, as an encoded DisownedNodes. */
  readonly disowned: Uint8Array;
}

export function parseAddress(address: string): { host: string; port: number } {
  const [, ipv6, name, digits] = /^(?:\[(.+)\]|([^:]+)):(\d+)$/.exec(address) ?? [];
  const host = ipv6 ?? name;
  const port = Number(digits);
  if (!host || port < 1 || port > 65535) throw new Error(`the address ${JSON.stringify(address)} is not host:port`);
  return { host, port };
}

export async function readProfile(path: string): Promise<Profile> {
  try {
    const table = parse(await readText(path));
    const text = (key: string): string => {
      const value = table[key];
      if (typeof value !== "string") throw new Error(`it has no ${key}`);
      return value;
    };
    if (table.format !== 1) throw new Error("its format is not 1");
    const { addresses } = table;
    if (!Array.isArray(addresses) || addresses.length === 0 || !addresses.every((address) => typeof address === "string")) {
      throw new Error("it has no list of addresses");
    }
    addresses.forEach(parseAddress);
    const keyPath = "key_file" in table ? resolve(dirname(path), text("key_file")) : path;
    const key = "key_file" in table ? await readText(keyPath) : text("key");
    const identity = createSecureContext({ cert: certificateIn(text("certificate")), key, ca: text("ca"), minVersion: "TLSv1.3" });
    await makePrivate(keyPath);
    const [, locality = "", subject = ""] = /^(?:L=([\w-]+)\n)?(.*)$/s.exec(new X509Certificate(text("certificate")).subject) ?? [];
    return { path: resolve(path), addresses, trust: new Trust(text("ca")), identity, subject, disowned: Buffer.from(locality, "base64url") };
  } catch (cause) {
    // The parser's own error quotes nearby lines, which may be a private key's.
    const flaw = cause instanceof TomlError ? `line ${cause.line} is not valid TOML` : messageOf(cause);
    // eslint-disable-next-line preserve-caught-error
    throw new Error(`can't use the profile ${path}: ${flaw}`);
  }
}

/** A renewed certificate follows the enrolled one in its field, and counts unless it expires earlier. */
function certificateIn(field: string): string {
  const [enrolled, renewed] = field.match(/-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----/g) ?? [];
  if (!enrolled || !renewed) return field;
  const expiry = (pem: string): number => Date.parse(new X509Certificate(pem).validTo);
  return expiry(renewed) < expiry(enrolled) ? enrolled : renewed;
}

/** Takes up a renewed profile of the same cluster, whose CA the old one's `trust` then follows. Otherwise the old one stays. */
export async function reread(old: Profile): Promise<Profile> {
  const next = await readProfile(old.path).catch(() => old);
  return old.trust.follow(next.trust) ? { ...next, trust: old.trust } : old;
}

/** Reads UTF-8, or whatever a byte order mark says. */
async function readText(path: string): Promise<string> {
  const bytes = await readFile(path);
  return new TextDecoder({ fffe: "utf-16le", feff: "utf-16be" }[bytes.toString("hex", 0, 2)]).decode(bytes);
}
