# The agent missed an edit that kept its file's size and time

Status: fixed

## Who found it

A reading of the code suggested it, and the test below showed it.

## How it showed

The file was overwritten with as many other bytes, and its time was put back. The agent left it so, and its report said `applied`.

## Cause

The agent read the file only if its inode, size or time had changed.

## Fix

It reads the file at each look. The time of the inode's last change was rejected: it is coarse, it differs among systems, and a write through a mapping may not move it.

## Test

`agent.TestAnEditThatKeepsTheFilesSizeAndTimeIsUndone`

## Cost

One read and one SHA-256 of the file each second. It was not measured.
