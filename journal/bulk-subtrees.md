# Loading densely read subtrees from their catalogs

## Problem

A job without a matching trace sent a `READ` for every file, because guesses went only into the worker's cache: stored pages would have
hidden its reads from learning. At a cold site it also paid WAN round trips for each package. [Watches](watched-reads.md) remove the first obstacle.

## Design

`SubtreeLoader` counts the files that a job has read below each directory; its header has the rules. Its budget is a child of the replay's,
so the documented bound covers both together.
