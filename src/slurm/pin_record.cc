#include "slurm/pin_record.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <sstream>

namespace zenith {
namespace {

constexpr const char* kRecordDirectory = "/run/zenith-slurm/";

std::string GetRecordPath(uint32_t job_id) { return kRecordDirectory + std::to_string(job_id); }
std::string GetBatchMarkerPath(uint32_t job_id) { return GetRecordPath(job_id) + ".batch"; }
std::string GetTentativeMarkerPath(uint32_t job_id) { return GetRecordPath(job_id) + ".tentative"; }

bool CreateRecordDirectory() { return mkdir(kRecordDirectory, 0700) == 0 || errno == EEXIST; }

}  // namespace

std::string FormatPinRecord(const PinRecord& record) {
  return std::to_string(record.job_id) + (record.pins.empty() ? "" : " ") + FormatPins(record.pins);
}

PinRecord ParsePinRecord(const std::string& text) {
  PinRecord record;
  std::istringstream fields(text);
  fields >> record.job_id;
  std::string pins_text;
  std::getline(fields, pins_text);
  record.pins = ParsePins(pins_text);
  return record;
}

Pins ParsePinListing(const std::string& text) {
  Pins pins;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with('/')) pins.merge(ParsePins(line));
  }
  return pins;
}

std::optional<uint64_t> FindPin(const Pins& pins, const std::vector<std::string>& mount_points) {
  std::optional<uint64_t> found;
  for (const std::string& mount_point : mount_points) {
    const auto pin = pins.find(mount_point);
    if (pin == pins.end()) continue;
    if (!IsRevision(found.value_or(kNoRevision))) found = pin->second;
    if (IsRevision(pin->second) && pin->second != found) return kNoRevision;
  }
  return found;
}

RecordSource GetNodeRecordSource(uint32_t job_id) {
  if (access(GetRecordPath(job_id).c_str(), F_OK) != 0) return RecordSource::kThisStep;
  return access(GetBatchMarkerPath(job_id).c_str(), F_OK) == 0 ? RecordSource::kBatchStep
                                                               : RecordSource::kEarlierStep;
}

bool MarkBatchNode(uint32_t job_id) { return std::ofstream(GetBatchMarkerPath(job_id)).good(); }

bool MarkTentative(uint32_t job_id) {
  return CreateRecordDirectory() && std::ofstream(GetTentativeMarkerPath(job_id)).good();
}

bool IsTentative(uint32_t job_id) {
  return access(GetTentativeMarkerPath(job_id).c_str(), F_OK) == 0;
}

void ClearTentative(uint32_t job_id) { unlink(GetTentativeMarkerPath(job_id).c_str()); }

std::optional<PinRecord> StoreNodeRecord(const PinRecord& record, bool overwrite) {
  if (!CreateRecordDirectory()) return std::nullopt;
  const std::string path = GetRecordPath(record.job_id);
  const std::string temporary_path = path + "." + std::to_string(getpid());
  const bool is_stored =
      (std::ofstream(temporary_path) << FormatPinRecord(record) << std::endl).good() &&
      ((overwrite ? rename : link)(temporary_path.c_str(), path.c_str()) == 0 || errno == EEXIST);
  const int error_number = errno;
  unlink(temporary_path.c_str());
  errno = error_number;
  return is_stored ? LoadNodeRecord(record.job_id) : std::nullopt;
}

std::optional<PinRecord> LoadNodeRecord(uint32_t job_id) {
  std::string text;
  if (!std::getline(std::ifstream(GetRecordPath(job_id)), text)) return std::nullopt;
  return ParsePinRecord(text);
}

void RemoveNodeRecord(uint32_t job_id) {
  ClearTentative(job_id);
  unlink(GetBatchMarkerPath(job_id).c_str());
  unlink(GetRecordPath(job_id).c_str());
}

}  // namespace zenith
