// What a cluster's CA vouches for: certificates, and through them proofs.
import { X509Certificate, createPublicKey, verify } from "node:crypto";
import { type Bytes, concat, equal, sha256, unsigned } from "./bytes.js";
import { check } from "./errors.js";
import type { DisownedNodes, Proof } from "./gen/client_pb.js";
import { type Statement, parseStatement } from "./statement.js";

/** A statement, with the exported proof that has been verified for it. */
export interface Proven {
  readonly statement: Statement;
  readonly proof: Proof;
}

export function certificateId(der: Bytes): bigint {
  return sha256(der).readBigUInt64BE();
}

/** Returns the name of a node or a signer. */
export function nameIn({ subjectAltName }: X509Certificate): string {
  return /^URI:"?ledgerlock:\/\/[a-z]+\/([^?"]*)/.exec(subjectAltName ?? "")?.[1] ?? "";
}

export class Trust {
  readonly cluster: Bytes;
  /** The tag of the rehearsed restore that this CA was made for, or undefined for a real cluster. */
  readonly rehearsal: string | undefined;
  #ca: X509Certificate;

  constructor(caPem: string) {
    this.#ca = new X509Certificate(caPem);
    const cluster = /^serialNumber=([\da-f]{32})$/im.exec(this.#ca.subject)?.[1];
    check(cluster && this.#ca.ca, "the certificate is not a Ledgerlock cluster's CA");
    this.cluster = Buffer.from(cluster, "hex");
    this.rehearsal = /^OU=rehearsal ([a-z\d]{1,16})$/m.exec(this.#ca.subject)?.[1];
  }

  /** Goes by another CA from now on, if that is of the same cluster. */
  follow(next: Trust): boolean {
    const same = equal(next.cluster, this.cluster) && next.rehearsal === this.rehearsal;
    if (same) this.#ca = next.#ca;
    return same;
  }

  /** Ignores dates and host names, as the protocol requires. */
  checkCertificate(certificate: X509Certificate, role: "node" | "signer"): void {
    check(certificate.verify(this.#ca.publicKey) || this.#lists(certificate), `the ${role}'s certificate is not from this cluster's CA`);
    // Node puts a name in quotes if it has unusual characters.
    const actual = /^URI:"?ledgerlock:\/\/([a-z]+)\//.exec(certificate.subjectAltName ?? "")?.[1];
    check(actual === role, `the certificate is not a ${role}'s`);
  }

  /** Names this CA's key in files. */
  get keyId(): string {
    return sha256(this.#ca.publicKey.export({ format: "der", type: "spki" })).toString("hex", 0, 8);
  }

  /** The signer may also be the successor that this CA has endorsed. */
  hasSigned({ names, signature, ca, endorsement }: DisownedNodes): boolean {
    const message = concat("ledgerlock disowned nodes\0", names.join("\0"));
    if (verify(null, message, this.#ca.publicKey, signature)) return true;
    if (ca.length !== 32 || !verify(null, concat("ledgerlock successor\0", ca), this.#ca.publicKey, endorsement)) return false;
    const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: Buffer.from(ca).toString("base64url") } });
    return verify(null, message, key, signature);
  }

  /** Refuses a proof from a file if the CA's certificate lists its signer as disowned. */
  checkNotDisowned({ certificate }: Proof): void {
    const name = nameIn(new X509Certificate(certificate));
    check(!this.#ca.subjectAltName?.includes(`ledgerlock://disowned/${name}?`), `the proof is from ${name}, which has been removed, and a thief may have its key`);
  }

  /** A CA that has replaced a leaked one lists the keys that count without its signature. */
  #lists({ subjectAltName, publicKey }: X509Certificate): boolean {
    if (publicKey.asymmetricKeyType !== "ed25519") return false;
    const entry = `${subjectAltName ?? ""}?key=${publicKey.export({ format: "jwk" }).x ?? ""}`;
    return this.#ca.subjectAltName?.split(", ").includes(entry) ?? false;
  }

  /**
   * Verifies a proof in exported form. The caller checks that its statement is the one it asked for.
   * The signer of a saved one has been checked already, perhaps against a former CA.
   */
  verify(proof: Proof, { saved = false } = {}): Proven {
    check(proof.format === 1, "the proof has an unknown format");
    check(certificateId(proof.certificate) === proof.signer, "the proof lacks its signer's certificate");
    const signer = new X509Certificate(proof.certificate);
    if (!saved) this.checkCertificate(signer, "signer");
    check(equal(merkleRoot(proof), proof.root), "the proof's path doesn't lead to its root");
    const signed = concat("ledgerlock/1/root\0", unsigned(4, proof.leaves), proof.root);
    check(verify(null, signed, signer.publicKey, proof.signature), "the proof's signature is wrong");
    return { statement: { ...parseStatement(proof.statement, this.cluster), ...(this.rehearsal && { rehearsal: this.rehearsal }) }, proof };
  }
}

/** RFC 9162, section 2.1.3.2. */
function merkleRoot({ statement, leaf, leaves, path }: Proof): Bytes {
  check(leaf < leaves && path.length % 32 === 0, "the proof's position is malformed");
  let hash = sha256("\x00", statement);
  let index = leaf;
  let last = leaves - 1;
  for (let at = 0; at < path.length; at += 32) {
    check(last > 0, "the proof's path is too long");
    const sibling = path.subarray(at, at + 32);
    if (index % 2 === 1 || index === last) {
      hash = sha256("\x01", sibling, hash);
      while (index % 2 === 0 && index > 0) {
        index >>>= 1;
        last >>>= 1;
      }
    } else {
      hash = sha256("\x01", hash, sibling);
    }
    index >>>= 1;
    last >>>= 1;
  }
  check(last === 0, "the proof's path is too short");
  return hash;
}
