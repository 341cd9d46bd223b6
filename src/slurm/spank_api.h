// The part of Slurm's interface that the plugin uses. Declaring it here lets one binary serve Slurm
// 20.11 and later, and be built without Slurm. Each declaration must have the same ABI in all those
// releases; these do up to 26.11. Requests to slurmctld do not, so run scontrol for them.
#pragma once

struct hostlist;
struct spank_handle;
using spank_t = spank_handle*;

namespace zenith {

inline constexpr int kSpankSuccess = 0;
inline constexpr int kSpankFailure = -1;
inline constexpr int kSpankContextSrun = 1;       // S_CTX_LOCAL
inline constexpr int kSpankItemJobId = 2;         // S_JOB_ID
inline constexpr int kSpankItemStepId = 3;        // S_JOB_STEPID
inline constexpr int kSpankItemArguments = 9;     // S_JOB_ARGV
inline constexpr int kSpankItemArrayJobId = 30;   // S_JOB_ARRAY_ID
inline constexpr int kSpankItemArrayTaskId = 31;  // S_JOB_ARRAY_TASK_ID
inline constexpr unsigned kSlurmNoValue = 0xfffffffe;
inline constexpr unsigned kSlurmBatchStepId = 0xfffffffb;

}  // namespace zenith

extern "C" {
int spank_context();
int spank_remote(spank_t spank);
int spank_get_item(spank_t spank, int item, ...);
int spank_getenv(spank_t spank, const char* name, char* buffer, int buffer_size);
int spank_setenv(spank_t spank, const char* name, const char* value, int overwrite);
int spank_job_control_setenv(spank_t spank, const char* name, const char* value, int overwrite);
int spank_unsetenv(spank_t spank, const char* name);
void slurm_error(const char* format, ...) __attribute__((format(printf, 1, 2)));
long slurm_api_version();
hostlist* slurm_hostlist_create(const char* node_list);
char* slurm_hostlist_shift(hostlist* nodes);  // The caller frees the name.
void slurm_hostlist_destroy(hostlist* nodes);
}
