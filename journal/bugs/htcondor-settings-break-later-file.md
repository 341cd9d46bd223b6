# The package's settings can make a later HTCondor configuration file invalid

**Found.** By a model that tried 19 site configurations with `condor_config_val -subsystem STARTD`. It is open.

**Symptom.** The startd's configuration has an error if a file after `99-zenith.conf` makes a command of the earlier value of `LOCAL_CONFIG_FILE`, or has `if $(START)`.

**Cause.** `htcondor.conf` appends a file to the first setting, and a condition to the second.

**Fix.** None was tried. Without the appended file, a later `STARTD.STARTER` silently turns pinning off, which is worse than an error at the start.

**Test.** `test_startd_reads_a_later_configuration_file`, which is expected to fail.
