"""Histories of one site under faults: storms, pods, pilots, exports, purges and reports."""
