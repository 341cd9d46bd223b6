# After a second purge, an outage makes a redacted directory unreadable

**Found.** By a model that reviewed the caching of redacted catalogs. No release had it.

**Symptom.** A job has read a directory whose catalog a purge has redacted. The mount adopts an unrelated purge, and the origin stops. A `stat` in that directory gives `EIO`.

**Cause.** The redacted listing is cached under the hash of the purge list, and the mount has not fetched the new list.

**Fix.** A mount whose purge list changes fetches the new one, which only a poll did before. If it then cannot load the redacted catalog, it uses the cached listing of an earlier
list, provided that the new list still withdraws the catalog, and that no later purge has removed one of its files. Without those conditions, a file that was published again would lack its attributes.

Without the new list, nothing shows whether the catalog was published again. So a mount that has used a redacted catalog adopts a manifest only with its list, as with its
root catalog, unless the sources deny that list. Other mounts do not wait.

**Cost.** One request for each mount and each change of an existing purge list, in format 2.

**Test.** `test_redacted_directory_is_readable_in_an_outage_unless_it_has_changed`, `test_redacted_directory_is_readable_if_an_outage_precedes_the_next_purge_list`.
