# A number with a leading zero was read as octal

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

`get --version 010` printed version 8, and `commit --expect 012` committed on version 10.

## Cause

Package pflag guesses an integer's base from its prefix.

## Fix

Every integer flag of every command is read in base 10, by one wrapper that is put on the whole tree of commands. Forms such as `0x10` and `1_000` are usage errors. The numeric arguments, and the gateway, were decimal already.

## Test

`TestEveryIntegerFlagIsDecimal` in `cmd/ledgerlock`.

## Cost

None.
