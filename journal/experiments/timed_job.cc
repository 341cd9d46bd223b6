// Runs a plan of `zenith-bench plan`, and prints how long each kind of operation slept. It checks
// no content, and takes paths without escapes. See ../dense-jobs.md.
//
// g++ -O2 -std=c++20 timed_job.cc -o timed_job && ./timed_job RELEASE_DIRECTORY PLAN
#include <dirent.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <map>
#include <string>
#include <utility>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

class WaitTimer {
 public:
  // Adds the time since the last call to `kind` if this thread has slept meanwhile.
  void EndOperation(const char* kind) {
    const Clock::time_point now = Clock::now();
    const std::chrono::duration<double> elapsed = now - std::exchange(last_time_, now);
    // No sleep is shorter, and getrusage would double the time of a cached operation.
    const bool has_slept = elapsed > std::chrono::microseconds(12) && UpdateSleepCount();
    auto& [count, seconds] = has_slept ? totals_[kind] : running_total_;
    ++count;
    seconds += elapsed.count();
  }

  void PrintTotals() const {
    for (const auto& [kind, total] : totals_)
      std::printf("%s: %d, %.2f s\n", kind.c_str(), total.first, total.second);
    std::printf("without a wait: %.2f s\n", running_total_.second);
  }

 private:
  bool UpdateSleepCount() {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return std::exchange(sleep_count_, usage.ru_nvcsw) != usage.ru_nvcsw;
  }

  Clock::time_point last_time_ = Clock::now();
  int64_t sleep_count_ = 0;
  std::map<std::string, std::pair<int, double>> totals_;
  std::pair<int, double> running_total_;
};

size_t ReadAndClose(int descriptor) {
  static std::vector<char> buffer(128 << 10);
  size_t byte_count = 0;
  for (ssize_t size = std::ssize(buffer); size == std::ssize(buffer); byte_count += size)
    size = read(descriptor, buffer.data(), buffer.size());
  close(descriptor);
  return byte_count;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3 || chdir(arguments[1]) != 0) return 2;
  std::vector<std::pair<char, std::string>> operations;
  std::ifstream plan(arguments[2]);
  uint64_t digest = 0;
  for (char type = 0; plan >> type >> digest;)
    std::getline(plan.ignore(), operations.emplace_back(type, "").second);

  WaitTimer timer;
  std::string package;
  bool is_first_read = false;
  for (const auto& [type, path] : operations) {
    const std::string name = path.substr(0, path.find('/'));
    const bool is_entry = std::exchange(package, name) != name;
    is_first_read |= is_entry;
    if (struct stat attributes{}; type == 'p') {
      stat(path.c_str(), &attributes);
      timer.EndOperation(is_entry ? "first name" : "absent name");
    } else if (type == 'l') {
      DIR* directory = opendir(path.c_str());
      if (directory == nullptr) return 1;
      while (readdir(directory) != nullptr) continue;
      closedir(directory);
      timer.EndOperation(is_entry ? "first name" : "listing");
    } else {
      const int descriptor = open(path.c_str(), O_RDONLY);
      if (descriptor < 0) return 1;
      timer.EndOperation(is_entry ? "first name" : "open");
      const char* kind = ReadAndClose(descriptor) > (256 << 10) ? "large file" : "small file";
      timer.EndOperation(std::exchange(is_first_read, false) ? "first read" : kind);
    }
  }
  timer.PrintTotals();
}
