# A client's key in a TPM

A client's key was an Ed25519 key in a file, so a copy of an appliance's disk was that appliance. TPMs rarely offer Ed25519, and never hand a key out.

A client signs only in TLS handshakes and certificate requests, and both take a `crypto.Signer`. So the server and the proofs needed no change. Machines and the CA keep Ed25519, which the proofs' format names.

| How the stock agent finds its key | |
|---|---|
| **A primary key, derived from a random seed in the profile** | Chosen. It takes three TPM commands, stores nothing in the TPM, and gives each `join` a new key. The seed is a PEM block where the key would be, so no command had to change. |
| A persistent handle | A TPM has few, and someone must choose one and free it. |
| A primary key with no seed | A revoked name needs a new key. |
| A wrapped key in a `TSS2 PRIVATE KEY` file | OpenSSL's provider could use it too. But it takes a parent key, more commands, and another library or format. |

The TPM derives the key for each signature, and is open only then. So an agent that starts before its TPM recovers by itself. The key is exempt from the TPM's lock-out, which counts power cuts as wrong guesses.

A process that is killed while it signs leaves its key in a TPM without a resource manager, such as `/dev/tpm0`, and three filled the emulator until it restarted.
So each signature first lists the loaded keys, and frees those with its own public key. Freeing all of them, or all with our template, could take another program's. A kill during `request` or `join` still leaves one, since that key is never used again.

This was tested only with `swtpm` 0.7.1, on its socket. A real chip's time for a handshake was not measured. The key is not bound to the boot's measurements, and the cluster does not check that it is in a TPM.
