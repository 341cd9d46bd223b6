"""Black-box recorders, checkers and fault driver for the promises in docs/guarantees.md."""
