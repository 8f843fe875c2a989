# Sharing the disk among trucks

## Problem

Release 0.1.1 reserved an upload's whole declared size when it opened, and checked nothing afterwards.
One truck could declare 1 TiB and keep all others out for ten minutes. A reservation that expired under
an open writer let 450,000 bytes pass a quota of 100,000. Empty files were free, and 12,000 of them with
long names filled a 300 MiB disk under a quota of 1 MiB. A growing file has no size to reserve at all.

## Options

| Option | Fault |
|---|---|
| Hard increments, renewed as bytes arrive | Renewal is asynchronous when the space must be measured, and a truck multiplies the increment by its open uploads. |
| No reservations | On a nearly full disk every upload starts and none finishes, so nothing can be evicted. |
| **Check every byte; reservations only keep new uploads out** (chosen) | Two uploads that each fit, but not together, can both start if they exceed a truck's share. |

The limits no longer depend on a reservation, so its expiry cannot break them, and it can be small and
yield freely: it ends with the last writer, after 5 s without a byte if another upload would be
refused, and a truck has at most 128 MiB and 1/16 of the disk. An interrupted upload no longer stays in
memory either.

## Records

A record outlives eviction, so charging it to the quota for ever would stop every truck in the end. A
copy instead counts as at least its record's size, which changes nothing for ordinary files. All of a
truck's records have a separate limit, a quarter of the disk; a real truck's take 0.4 GB a year.

The last key of each index block stays in memory: with names of 4 kB, a quarter of each 16 KiB block.
Shortest separators do not help when the names share their first 4,000 bytes, and prefix compression
does not when they differ early. A block now grows until it is 128 times its last key, which bounds the
ratio for any names and leaves ordinary blocks as they were.
