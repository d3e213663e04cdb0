# A restore from before a node's removal trusts that node again

Status: fixed

## Who found it

An independent test of which changes reach the admins' record.

## How it showed

After a backup, `node remove` disowned a node whose folder survived. The cluster was then restored from that backup, with its record intact. The new `ca.pem` verified a proof that the removed node had signed, and nothing in the plan said so.

## Cause

The [disowned names](removed-node-keeps-its-keys.md), and what is known of each folder, were in the map alone. The record has the access log, and a restore took the rest from its source.

The names had two more gaps. No profile had them, so a client with an empty state directory trusted the thief if it dialled that first. And after `keys ca rotate` only the new CA signed them, so a client with an old profile learned of no later removal.

## Fix

- The access log's list of machines has each removed node's folder, and `node remove` exits 4 until the record has that. A restore takes the folders over, also of nodes that its source has never had, and signs the list again.
- Each client's certificate has the signed names of its day, and each token has the names.
- The signed names bring the former CA's endorsement of the signer.

We first meant to put the reissued CA's certificate in new profiles. But a node can't reissue that for a client that joins, and the map would have had to carry it, with a line for every machine. A new field of the profile would make release 0.5 refuse the file. The client's own certificate already passes through every way of saving and renewing a profile.

A client whose certificate and last contact are both from before the removal still trusts the thief. Nothing has reached it since, so a run with the removal and one without are the same to it.

## Test

`e2e.TestARestoreKeepsALaterRemovalsDisowning`, `e2e.TestAClientWithNoStateRefusesANodeThatWasDisownedBeforeItsCertificateWasMade` and `knowledge.TestAClientOfAReplacedCAHearsOfADisowningByTheSuccessorThatItHasEndorsed`.

## Cost

While any node is disowned, a new certificate has about 100 more bytes, and the names.
