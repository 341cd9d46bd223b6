# `ls` fails on a `--fusemount` that root has mounted

**Found.** By two models, which tested the client and the connectors. The dependence on the name was known as K34, and taken to be harmless.

**Symptom.** `ls` reported "Operation not supported" for a directory of another owner. The same program worked under another name.

**Cause.** To save requests, a caller named `ls` got `EOPNOTSUPP` for an ACL. On such a mount the kernel's permission check asks for the ACL in the caller's
name, and fails for any error but `ENODATA`.

**Fix.** Every caller gets `ENODATA`, on every mount.

**Tests.** `test_absent_acl_has_one_error_for_every_program_name` is new. `test_warm_use_sends_no_request` allowed `ls -lR` two requests for attributes,
and now allows one for each file and two for each directory.

**Cost.** On format version 2, `ls -l` sends a request for each file and two for each directory, as other listers always did. A warm `ls -lR` of 27,164
entries took 0.70 to 0.81 s with 29,371 requests, against 0.13 to 0.15 s with 2 for 0.5.0 (three alternating runs, at a load of 47 on 32 cores).
