// Keeps a file that holds a key from the machine's other users.
import { chmod, realpath, stat } from "node:fs/promises";
import { dirname } from "node:path";
import { messageOf } from "./errors.js";

/** Takes a file away from all but its owner and its group, if every user can reach it. It throws if it can't. */
export async function makePrivate(path: string): Promise<void> {
  const mode = await exposedMode(path).catch(() => undefined);
  if (mode === undefined) return;
  try {
    await chmod(path, mode & 0o7770);
    process.emitWarning(`${path} was open to every user, and is now private: replace its key if anyone may have read it`);
  } catch (cause) {
    throw new Error(`${path} is open to every user: give it mode 0400, or 0440 to share it with a group (${messageOf(cause)})`, { cause });
  }
}

/** A file in a private directory is not exposed, and its mode may be there for a container that mounts it. */
async function exposedMode(path: string): Promise<number | undefined> {
  const info = await stat(path);
  if (process.platform === "win32" || !info.isFile() || (info.mode & 0o006) === 0) return undefined;
  for (let dir = await realpath(path); dir !== dirname(dir); ) {
    dir = dirname(dir);
    if (((await stat(dir)).mode & 0o001) === 0) return undefined;
  }
  return info.mode;
}
