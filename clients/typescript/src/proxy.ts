// The way to a node through the HTTP proxy that the environment names.
import { once } from "node:events";
import { type IncomingMessage, request as requestHttp } from "node:http";
import { request as requestHttps } from "node:https";
import { BlockList, type Socket, isIP } from "node:net";
import { parseAddress } from "./profile.js";

/** Returns the proxy for an address, if it has one. As in the Go client, an address on loopback has none. */
export function proxyFor(address: string, environment = process.env): URL | undefined {
  const first = (...names: string[]): string | undefined => names.map((name) => environment[name]).find(Boolean);
  const named = first("HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy");
  const direct = ["localhost", "127.0.0.0/8", "::1", ...(first("NO_PROXY", "no_proxy") ?? "").split(",")];
  if (!named || direct.some((pattern) => covers(pattern.trim().toLowerCase(), address.toLowerCase()))) return undefined;
  const url = URL.parse(named.includes("://") ? named : `http://${named}`);
  if (url?.protocol !== "http:" && url?.protocol !== "https:") {
    throw new Error("HTTPS_PROXY or ALL_PROXY is not an http:// or https:// URL");
  }
  return url;
}

function covers(pattern: string, address: string): boolean {
  const { host } = parseAddress(address);
  const [network = "", bits] = pattern.split("/");
  if (bits && isIP(host) !== 0 && isIP(host) === isIP(network)) {
    const family = isIP(host) === 4 ? "ipv4" : "ipv6";
    const range = new BlockList();
    range.addSubnet(network, Number(bits), family);
    return range.check(host, family);
  }
  return ["*", address, host].includes(pattern) || (pattern !== "" && host.endsWith(`.${pattern.replace(/^\*?\./, "")}`));
}

/** Returns a socket that the proxy has connected to the address. TLS runs through it, from end to end. */
export async function tunnel(proxy: URL, address: string, signal: AbortSignal): Promise<Socket> {
  const headers: Record<string, string> = { host: address };
  if (proxy.username) {
    const credentials = decodeURIComponent(`${proxy.username}:${proxy.password}`);
    headers["proxy-authorization"] = `Basic ${Buffer.from(credentials).toString("base64")}`;
  }
  const options = { method: "CONNECT", path: address, headers, signal, agent: false, servername: isIP(proxy.hostname) ? "" : proxy.hostname };
  const request = (proxy.protocol === "https:" ? requestHttps : requestHttp)(proxy.origin, options).end();
  const [{ statusCode = 0 }, socket] = (await once(request, "connect")) as [IncomingMessage, Socket];
  if (statusCode >= 200 && statusCode < 300) return socket;
  socket.destroy();
  throw new Error(`the proxy ${proxy.host} answered ${statusCode}`);
}
