#pragma once

#include <set>

#include "client/client.h"
#include "sweep/run/server_cpu_meter.h"

namespace seamgrid {

/// What a cluster holds, as far as this user may see.
struct ClusterSurvey {
  std::vector<StreamName> streams;
  bool sees_all_users = false;
  std::set<std::string> clients;  ///< The names of those that are connected, whoever's they are.
};

/// The streams of a cluster, as a sweep uses them. `Client` provides these; tests provide their own.
struct StreamService {
  std::function<std::unique_ptr<Producer>(const StreamName&, const Model&, const StreamOptions&)>
      open_producer;
  std::function<std::unique_ptr<Consumer>(const StreamName&, std::function<void()>)> open_consumer;
  std::function<void(const StreamName&)> delete_stream;
  ServerCpuMeter::Ask cpu_seconds;
  std::function<ClusterSurvey()> survey;
};

}  // namespace seamgrid
