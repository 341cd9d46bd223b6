// The operations on the repository that an origin's machine requests.
#pragma once

#include "origin/loss_detector.h"
#include "replica/synchronizer.h"
#include "replication/events.h"

namespace zenith {

// The references must outlive it. Not thread-safe.
class RecoveryTasks {
 public:
  RecoveryTasks(Repository* repository, Synchronizer* synchronizer, ObjectRepairer* repairer,
                HttpClient* http, const std::stop_token& stop_token)
      : repository_(*repository),
        synchronizer_(*synchronizer),
        http_(*http),
        stop_token_(stop_token),
        loss_detector_(repository, repairer, stop_token) {}

  replication::TaskFinished RunTask(replication::RunTask task);

 private:
  Status RunOperation(replication::RunTask& task);

  Repository& repository_;
  Synchronizer& synchronizer_;
  HttpClient& http_;
  const std::stop_token stop_token_;
  LossDetector loss_detector_;
};

}  // namespace zenith
