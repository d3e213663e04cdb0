# A late copy of the request that added an anchor undid its replacement

Status: fixed

## Who found it

The simulator, seed 763.

## How it showed

A set was added, and one of its anchors was replaced. A node then repeated old frames, and the map took the anchor back to its first address. The successor stayed cold for good.

## Cause

The request named no version of the map, and the control group takes a known name at another address for a move. This release's command [names one](admins-change-names-no-map.md), but that of 0.4 does not, and nor did the simulator's admin. The first guess was the new joint change of members, and was wrong.

## Fix

A node refuses a change of anchors that names no version. The simulator's admin now names one, as the command does. A first attempt checked this where the change is applied. That needs feature level 3, so it left a cluster with an unfinished upgrade exposed, and the seed still failed.

## Test

`scenario.TestAChangeOfAnchorsMustNameTheMapsVersion`.

## Cost

The `anchor add` of release 0.4 is refused by an upgraded node.
