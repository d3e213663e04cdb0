# Compression and differences could give a secret away under the default settings

Status: fixed

## Who found it

A review of the manual, which warned of it.

## How it showed

Someone who could put text beside a secret, cause commits and see their sizes could guess that secret. The same held for the size of a difference that an agent fetched, even if the writer had turned compression off.

## Cause

Compression was the default, and a difference needed only the reader's wish. Only the writer knows whether contents hold a secret.

## Fix

A write is compressed only if it asks, by `Compressed`, `WithCompression` or `--compress`. Its transaction then has `allows_differences`, and a node makes a difference only between two versions that have it.
Taking the compressed form itself for consent was rejected. Release 0.4 compressed without being asked, and contents that don't compress may still have small differences.

## Test

`e2e.TestEachCommandCompressesOnlyIfItIsToldTo` and `scenario.TestADifferenceComesOnlyIfTheWritersOfBothVersionsAllowIt`.

## Cost

Without the option, text takes its full size on links and disks, and an agent downloads the whole file for each change. [The entry on compression](../compression.md) has what that gives up. Differences need feature level 3, and no version from before it is a base.
