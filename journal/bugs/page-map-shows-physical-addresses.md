# The preload process could read physical addresses

## Found

By reading the code of [mapped pages](../mapped-pages.md). No release had it.

## Symptom

The unprivileged preload process of root's mount held a descriptor that showed the physical address of each of its pages. It used only two flags of each entry, but it decodes data from the network.

## Cause

It opened `/proc/self/pagemap` before it dropped its privileges, and the kernel checks the `CAP_SYS_ADMIN` of the opener, not of the reader.

## Fix

It drops that capability before the open.

## Test

`test_page_map_of_the_preload_process_has_no_physical_addresses`.
