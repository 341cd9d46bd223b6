# `--proxy auto` ignored networks in `$no_proxy`

**Found.** By a model that compared the code with curl's documentation.

**Symptom.** With `no_proxy=10.0.0.0/8`, a replica at such an address was asked through `$http_proxy`.

**Cause.** Entries were compared only as domains.

**Fix.** A numeric host is also compared with each ADDRESS/BITS. `$https_proxy` is still ignored, because it needs a tunnel, which workers do not have.

**Tests.** `test_environment_precedes_the_table_unless_it_excludes_the_replicas`.
