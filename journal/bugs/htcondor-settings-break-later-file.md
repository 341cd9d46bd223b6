# The package's settings can make a later HTCondor configuration file invalid

**Found.** By a model that tried 19 site configurations with `condor_config_val -subsystem STARTD`. It is fixed in part.

**Symptom.** The startd's configuration has an error if a file after `99-zenith.conf` makes a command of the earlier value of `LOCAL_CONFIG_FILE`, or has `if $(START)`.

**Cause.** `htcondor.conf` appends a file to the first setting, and a condition to the second.

**Fix.** A space instead of a comma separates the appended file, so a command that takes the earlier value as its arguments works.

**Open.** A later file that defines a macro in `LOCAL_CONFIG_FILE` as a command puts the appended file after the `|`. Without that file, a later `STARTD.STARTER` silently turns
pinning off, which is worse than an error at the start.

**Failed attempt.** `if $(START)` accepts only a constant. It worked once the condition was added only in the last reading. But a later file that replaces `LOCAL_CONFIG_FILE` then
silently removed the condition, and with it the refusal of a `PostCmd` that cannot be pinned.

**Tests.** `test_later_file_passes_the_local_configuration_to_a_command`. `test_startd_reads_a_later_configuration_file` is expected to fail.
