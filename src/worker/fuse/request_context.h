#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <variant>

#include "worker/client.h"

namespace zenith {

// What a request keeps from one attempt to the next. Not thread-safe.
class RequestContext {
 public:
  explicit RequestContext(Client& client) : client_(&client) {}

  LoadContext& loads() const { return *loads_; }
  // Returns pending errors.
  const TreeReader& reader() const { return reader_; }

  // LoadContext::AwaitTask for a function without a result.
  Status AwaitAction(const std::string& name, ThreadPool& pool, std::function<void()> action) {
    const auto task = [action = std::move(action)] {
      action();
      return std::monostate();
    };
    return loads_->AwaitTask<std::monostate>(name, pool, task).status();
  }

  // Forgets all outcomes, so that the next attempt repeats the loads that failed.
  void ResetLoads() {
    loads_ = LoadContext::Create();
    reader_ = client_->MakeReader(*loads_);
  }

  bool is_first_attempt() const { return is_first_attempt_; }
  void EndAttempt() { is_first_attempt_ = false; }
  bool is_observed() const { return is_observed_; }
  // Returns true the first time.
  bool MarkObserved() { return !std::exchange(is_observed_, true); }

 private:
  Client* client_;
  std::shared_ptr<LoadContext> loads_ = LoadContext::Create();
  TreeReader reader_ = client_->MakeReader(*loads_);
  bool is_first_attempt_ = true;
  bool is_observed_ = false;
};

}  // namespace zenith
