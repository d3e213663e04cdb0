# One flipped bit in the agent's record stopped its updates for good

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

A bit flipped in the record's hash, and the JSON stayed valid. The agent said that the cluster had lost its version, and waited for a loss to be accepted.

## Cause

The record had no checksum, and a head that is off the chain looks like a loss.

## Fix

The record ends with a CRC-32 of its bytes. One that fails it is damaged, so the agent starts afresh, and its saved proofs still expose a rollback. The format stays 1: earlier releases skip the field, and their records are read as before.

## Test

`agent.TestTheAgentStartsAfreshAfterAFlippedBitInItsRecord`

## Cost

About 20 bytes.
