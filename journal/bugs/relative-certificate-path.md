# `zenith mount` failed with a relative `$SSL_CERT_FILE`

**Found** by a model that tested HTTPS upstreams. 0.5.0 has it.

**Cause.** The daemon reads the file after the mount has changed its working directory to `/`.

**Fix.** The mount makes the path absolute before that.

**Test.** `test_mount_accepts_a_relative_certificate_path` in tests/test_site_caches.py.
