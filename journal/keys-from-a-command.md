# The root keys and the CA's key come from a command

**The problem.** Both had to be plain files, and a pipe failed, since a node reads its folder again each second. A security review asks for a KMS.

| Option | For | Against |
|---|---|---|
| A command that prints the file | It is the smallest. | `init`, `restore`, `node add` and both rotations make or copy keys, and would have nowhere to put them. A running node would have to run it again and again to learn of a new key. |
| A KMS's library | No shell | One dependency for each cloud, each with its own search for credentials |
| The KMS wraps each key generation, and signs each certificate | The keys are in no node's memory | Rotations and old reads would wait for it, and replicas must wrap a key to the same bytes. |
| **The files hold the keys encrypted, and two commands convert them** | Files are copied, appended to and backed up as before. A node sees a new key as a new line. | It takes two commands. |

**The commands are in the environment.** In the file itself, nobody could forget them. But `restore --root-keys FILE` would then run whatever the file's last holder had put there.

**Either variable turns encryption on.** Reading an encrypted key needs the one, so no command can copy such a key out in the clear for want of the other. `keys root new` reads no file, so there the admin must remember.

**Each key is encrypted by itself,** so that appending a line still adds a key, and no input passes a KMS's usual limit of 4 kB.

**Each result is decrypted once before it is written.** A role that may only encrypt would otherwise make a cluster that can never start. `restore` does that before it ends the old cluster.

**Outputs are remembered for the life of the process.** So `init` makes four calls for any number of nodes, and a node makes none after its start. Only `serve` now reads a folder's root keys, so moving or seeding a node needs no KMS.

We tested it with a stand-in that counts its calls and can be switched off, and with `openssl`. No cloud's KMS was tried.
