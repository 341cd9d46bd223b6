#include "slurm/record_exchange.h"

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>
#include <sstream>

#include "slurm/pin_record.h"
#include "slurm/spank_api.h"
#include "slurm/subprocess.h"

namespace zenith {
namespace {

// Returns 0 unless the job is heterogeneous.
int GetComponentCount() { return std::atoi(GetOwnVariable("SLURM_HET_SIZE").c_str()); }

bool HasOneNode() {
  return GetComponentCount() <= 1 && GetOwnVariable("SLURM_JOB_NUM_NODES") == "1";
}

// `variable` holds a list such as "node[1-3]".
std::vector<std::string> ListNodeNames(const std::string& variable) {
  std::vector<std::string> names;
  hostlist* nodes = slurm_hostlist_create(GetOwnVariable(variable.c_str()).c_str());
  while (char* name = slurm_hostlist_shift(nodes)) {
    names.emplace_back(name);
    std::free(name);
  }
  slurm_hostlist_destroy(nodes);
  return names;
}

// Returns the nodes of all components, in their order.
std::vector<std::string> ListJobNodeNames() {
  if (GetComponentCount() <= 1) return ListNodeNames("SLURM_JOB_NODELIST");
  std::vector<std::string> names;
  for (int index = 0; index < GetComponentCount(); ++index) {
    std::ranges::move(ListNodeNames("SLURM_JOB_NODELIST_HET_GROUP_" + std::to_string(index)),
                      std::back_inserter(names));
  }
  return names;
}

struct NodeRecords {
  PinRecord merged;  // The union, in which the batch step wins, and then the lowest task ID.
  std::set<std::string> texts;
  bool is_new = false;  // A node has selected its revisions in this step.
};

std::string GetAllComponents() { return "0-" + std::to_string(GetComponentCount() - 1); }

// Runs a task on each node that `node_options` select in the components `components`, as "0-2".
std::optional<std::string> ReadRecords(std::vector<const char*> node_options,
                                       const std::string& components, NodeRecords& records) {
  const std::string group_option = "--het-group=" + components;
  if (GetComponentCount() > 1) node_options.push_back(group_option.c_str());
  // The marker tells the line from the output of a task prolog.
  const std::string script = std::string(R"(printf 'zenith-pin %s %s %s\n' $SLURM_PROCID ${)") +
                             kRecordSourceVariable + ":-0} \"$" + kRecordVariable + '"';
  node_options.insert(node_options.end(), {"/bin/sh", "-c", script.c_str()});
  std::string output;
  if (!RunAuxiliaryStep(GetOwnVariable("SLURM_JOB_ID"), node_options, output))
    return "the step that reads the job's revisions failed: " + output;
  std::map<int, PinRecord> records_by_task;
  std::istringstream lines(output);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::string marker, record;
    int task_id = 0;
    int source_number = 0;
    if (!(fields >> marker >> task_id >> source_number) || marker != "zenith-pin") continue;
    std::getline(fields >> std::ws, record);
    const auto source = static_cast<RecordSource>(source_number);
    records_by_task[source == RecordSource::kBatchStep ? -1 : task_id] = ParsePinRecord(record);
    records.texts.insert(record);
    records.is_new |= source == RecordSource::kThisStep;
  }
  for (auto& [task_id, record] : records_by_task) {
    if (records.merged.job_id == 0) records.merged = record;
    records.merged.pins.merge(GetReadablePins(record.pins));
  }
  for (auto& [task_id, record] : records_by_task) records.merged.pins.merge(record.pins);
  return std::nullopt;
}

// Like ReadRecords, and exports the union.
std::optional<std::string> CollectRecords(const std::vector<const char*>& node_options,
                                          const std::string& components, NodeRecords& records) {
  if (auto error = ReadRecords(node_options, components, records)) return error;
  if (records.merged.job_id != 0)
    setenv(kRecordVariable, FormatPinRecord(records.merged).c_str(), 1);
  return std::nullopt;
}

std::optional<std::string> CollectNodeRecord(const std::string& node_name, int component_index,
                                             NodeRecords& records) {
  return CollectRecords({"--nodes=1", "--ntasks=1", "--nodelist", node_name.c_str()},
                        std::to_string(component_index), records);
}

}  // namespace

std::string GetLastNodeName() {
  const std::vector<std::string> names = ListJobNodeNames();
  return names.empty() ? "" : names.back();
}

std::optional<std::string> FetchRecord(bool is_needed_by_srun) {
  const std::vector<std::string> names = ListNodeNames("SLURM_JOB_NODELIST");
  if (names.empty() || (HasOneNode() && !is_needed_by_srun)) return std::nullopt;
  NodeRecords records;
  if (auto error = CollectNodeRecord(names.front(), 0, records)) {
    setenv(kSilentNodeVariable, names.front().c_str(), 1);
    return error;
  }
  return records.is_new ? SynchronizeRecords() : std::nullopt;
}

std::optional<std::string> FetchLastNodeRecord() {
  const std::vector<std::string> names = ListJobNodeNames();
  if (names.size() <= 2) return std::nullopt;
  NodeRecords records;
  return CollectNodeRecord(names.back(), GetComponentCount() - 1, records);
}

std::optional<std::string> SynchronizeRecords() {
  if (HasOneNode()) return std::nullopt;
  NodeRecords records;
  // By default each node gets one task. With --ntasks-per-node, Slurm 22.05 would use one node.
  std::optional<std::string> error = CollectRecords({}, GetAllComponents(), records);
  if (error || records.texts.size() <= 1) return error;
  NodeRecords copies;
  return CollectRecords({}, GetAllComponents(), copies);
}

}  // namespace zenith
