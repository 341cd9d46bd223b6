#include "slurm/record_exchange.h"

#include <cstdlib>
#include <set>
#include <sstream>

#include "slurm/pin_record.h"
#include "slurm/spank_api.h"
#include "slurm/subprocess.h"

namespace zenith {
namespace {

std::string GetVariable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

// Returns 0 unless the job is heterogeneous.
int GetComponentCount() { return std::atoi(GetVariable("SLURM_HET_SIZE").c_str()); }

bool HasOneNode() { return GetComponentCount() <= 1 && GetVariable("SLURM_JOB_NUM_NODES") == "1"; }

// Returns "" outside an allocation.
std::string GetFirstNodeName() {
  hostlist* nodes = slurm_hostlist_create(GetVariable("SLURM_JOB_NODELIST").c_str());
  char* first = slurm_hostlist_shift(nodes);
  std::string name = first != nullptr ? first : "";
  std::free(first);
  slurm_hostlist_destroy(nodes);
  return name;
}

// Runs a task on each node that `node_options` select in the first `component_count` components.
// Exports the record of the first task, and adds all to `records`.
std::optional<std::string> CollectRecords(std::vector<const char*> node_options,
                                          int component_count, std::set<std::string>& records) {
  const std::string group_option = "--het-group=0-" + std::to_string(component_count - 1);
  if (GetComponentCount() > 1) node_options.push_back(group_option.c_str());
  // The marker tells the line from the output of a task prolog.
  const std::string script =
      std::string(R"(printf 'zenith-pin %s %s\n' $SLURM_PROCID "$)") + kRecordVariable + '"';
  node_options.insert(node_options.end(), {"--ntasks-per-node=1", "/bin/sh", "-c", script.c_str()});
  std::string output;
  if (!RunAuxiliaryStep(GetVariable("SLURM_JOB_ID"), node_options, output))
    return "the step that reads the job's revisions failed: " + output;
  std::istringstream lines(output);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::string marker, task_id, record;
    if (!(fields >> marker >> task_id) || marker != "zenith-pin") continue;
    std::getline(fields >> std::ws, record);
    if (task_id == "0") setenv(kRecordVariable, record.c_str(), 1);
    records.insert(record);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> FetchRecord() {
  const std::string node_name = GetFirstNodeName();
  if (node_name.empty() || HasOneNode()) return std::nullopt;
  std::set<std::string> records;
  return CollectRecords({"--nodes=1", "--nodelist", node_name.c_str()}, 1, records);
}

std::optional<std::string> SynchronizeRecords() {
  if (HasOneNode()) return std::nullopt;
  std::set<std::string> records;
  std::optional<std::string> error = CollectRecords({}, GetComponentCount(), records);
  if (error || records.size() <= 1) return error;
  return CollectRecords({}, GetComponentCount(), records);
}

}  // namespace zenith
