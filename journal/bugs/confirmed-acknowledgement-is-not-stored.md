# `AcknowledgeLoss` returned before its acknowledgement was stored

Status: fixed

## Who found it

Independent testing of the fixes. No release had it.

## How it showed

A program that acknowledged, and then exited to start afresh, was told again at every start.

## Cause

The record was left to the background writer.

## Fix

The call waits for its sync.

## Test

`scenario.TestAnAcknowledgementSurvivesACrashRightAfterIt`.

## Cost

One sync.
