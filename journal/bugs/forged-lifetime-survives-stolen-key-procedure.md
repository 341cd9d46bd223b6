# A forged manifest lifetime survives the replacement of a stolen key

## Found

A model found it while testing the operator's procedures.

## Symptom

The origin adopts a forged revision with a lifetime of a year. After the review, the rollback and the rotation, every manifest still has it.

## Cause

Each manifest copies the lifetime of the head, and no step of the review shows it.

## Fix

An origin that adopts a revision under review records its own lifetime, and gives it to its next manifest if it is the shorter one. A forged format version or purge list cannot be taken back in this way,
since nodes have acted on it; the manual's procedure for a doubtful history covers those.

## Tests

`test_stolen_signing_key_is_replaced_after_a_review` in tests/test_recovery_procedures.py.

## Cost

An origin without `--lifetime` cannot tell a genuine change from a forged one. So it undoes a genuine increase, and keeps a forged decrease, which causes more polls but delays no
mount. It logs a warning in both cases.
