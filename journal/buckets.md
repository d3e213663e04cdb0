# Backups and archives in a bucket

## The problem

A backup could only go to a local directory. An archive also needs a place where two writers can't both make one object, even when replies are lost.

## Decisions

| Question | Options | Choice |
|---|---|---|
| A write's reply is lost, and its repeat fails on the condition. Whose object is that? | Compare the contents, or the ETag. Record a random token in the object's metadata. | The token. Two writers may send equal bytes, as with an empty lock, and then both would think that they had won. |
| Does the server honour `If-None-Match`? | Trust it. Test it once for the bucket. Test it in each process. | In each process, before its first write, on one hidden object that stays. A single request and an upload in parts are tested apart, since a server may honour only one. |
| The client | The AWS SDK, minio-go, our own signing | minio-go, with only its providers for variables and files. A test shows that the linker drops the one for an instance's metadata. The SDK's usual configuration includes that one. The binary grew from 53.8 to 58.6 MB with symbols, and `ledgerlock id` from 24.5 to 26.2 MB of memory. |
| Large objects | The library's streaming upload, or its calls for parts | The calls for parts, so that the condition, the token and the memory are in our hands: 8 MiB for each writer, and 8 parts in flight in all. A backup of 600 MB peaked at 287 MB, against 143 MB to a directory. |
| A salvage replaces its own files | Spool to a local disk. Go through a second object. | The second object. Only a backup without a manifest is ever changed, and only by its writer. |
| Create-only in a directory | `O_EXCL`, or a hard link from a hidden name | The link, so that an object is whole once it has its name. A file system without links can't hold an archive. |

## What the library does not do

We found these by reading it, and by cutting replies in a proxy in front of versitygw:

- It repeats a failed request, but not one whose reply is cut short. Our transport now reads each reply but an object's to its end, and a download goes on with a range.
- It has no limit on a connection that goes silent in a body. Ours is a minute.
- A broken connection can look like `io.ErrUnexpectedEOF`, which a backup's reader takes for damage. That error is no longer passed on.

Our own first test of uploads in parts sent an empty second part, so a server that ignored the condition refused it for its size instead.

## Not tested

Only versitygw 1.12.0 over plain HTTP has been tried. A killed `backup create` leaves its lock and its unfinished parts in the bucket.
