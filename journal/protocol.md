# The protocol document, and the client that tested it

## The problem

The author of a specification fills its gaps from memory of the code. So a second model, which was given only docs/internals/protocol.md, the vectors and the .proto files, wrote `clients/typescript` and reported whatever it had to guess.

## What it found

It sent 18 reports, several with more than one point. None was an error in an encoding: the vectors had fixed those. They were about obligations, and about what happens off the usual path.

| Gap | What a client that followed the text would do |
|---|---|
| The salt's length wasn't stated | Match the end of some contents, if their start was moved into the unsigned salt. The Go code had the check, and the page lacked it. There is now a vector. |
| "The first answer is the verdict", of a compare and commit | Get an earlier call's refusal, make another attempt, and commit on a head that its caller didn't expect |
| Accepted losses weren't described | Be shut out of the object for ever |
| The rest: stored intents with other contents, bad proofs, pings, which errors are final, numbers in JSON | Guess. Nearly all of its guesses were what the Go client does. |

## Vectors

A file that the code merely prints would follow any change in the code. So the test builds the sealed transactions and the binding's input by the page's formulas, requires the code to open and
hash them alike, and fails on any difference from the saved file. Only the certificates are read from the file, since they are random.
