# Changes of the memory map under I/O hung a guest's disk

## How it showed

A guest split and merged its RAM 300 times while it wrote and verified its disk, and its daemon was killed and started once meanwhile. The disk hung.

## Cause

That of [memory-map-change-hangs-disk](memory-map-change-hangs-disk.md). With I/O, requests are also taken and answered between QEMU's messages.

## Fix

The same.

## Test

The same.

## Cost

The same.
