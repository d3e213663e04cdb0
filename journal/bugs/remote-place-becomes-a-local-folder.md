# `init` took `admin@nas:/srv/record` for a local folder

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

With that place, `10.1.0.9:/srv/record` or `~/record`, `init` exited 0, and the only copy of the record was in a folder named `admin@nas:` on the admin's machine.

## Cause

Two copies of one pattern knew only URLs, which begin with a letter and have no `@`.

## Fix

`place.LooksRemote` also knows the forms of scp and NFS, and serves the record, backups and archives alike. A place that begins with `~` is refused too. A name with a time in it, which has colons, is still a local path.

## Test

`adminrecord.TestAPlaceOnAnotherMachineIsNotTakenForALocalDirectory`.

## Cost

A directory that really has such a name needs `./` before it.
