// The part of Slurm's plugin interface, spank(8), that the plugin uses. Slurm has only appended to
// it, so declaring it here lets one binary serve Slurm 20.11 and later, and be built without Slurm.
#pragma once

struct hostlist;
struct spank_handle;
using spank_t = spank_handle*;

namespace zenith {

inline constexpr int kSpankSuccess = 0;
inline constexpr int kSpankFailure = -1;
inline constexpr int kSpankContextSrun = 1;  // S_CTX_LOCAL
inline constexpr int kSpankItemJobId = 2;    // S_JOB_ID
inline constexpr int kSpankItemStepId = 3;   // S_JOB_STEPID
inline constexpr unsigned kSlurmBatchStepId = 0xfffffffb;

}  // namespace zenith

extern "C" {
int spank_context();
int spank_remote(spank_t spank);
int spank_get_item(spank_t spank, int item, ...);
int spank_getenv(spank_t spank, const char* name, char* buffer, int buffer_size);
int spank_setenv(spank_t spank, const char* name, const char* value, int overwrite);
int spank_unsetenv(spank_t spank, const char* name);
void slurm_error(const char* format, ...) __attribute__((format(printf, 1, 2)));
int slurm_requeue(unsigned job_id, unsigned flags);
long slurm_api_version();
hostlist* slurm_hostlist_create(const char* node_list);
char* slurm_hostlist_shift(hostlist* nodes);  // The caller frees the name.
void slurm_hostlist_destroy(hostlist* nodes);
}
