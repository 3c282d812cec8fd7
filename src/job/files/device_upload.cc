#include "job/files/device_upload.h"

#include "base/parallel.h"

namespace seamgrid {
namespace {

/// Each piece takes two syncs on each node, and a place in the job's record.
constexpr size_t kSmallestModelPiece = size_t{256} << 10;

/// The devices whose models get pieces of their own: the largest that streams use, since a node's store has
/// those too.
std::set<size_t> choose_models(const std::vector<const SimulatedDevice*>& devices, const JobPlan& plan) {
  std::set<std::pair<size_t, size_t>, std::greater<>> by_size;
  for (const JobPlan::Entry& entry : plan.entries) {
    const size_t bytes = devices.at(entry.device)->model.bytes().size();
    if (!entry.unlogged && bytes >= kSmallestModelPiece && bytes <= JobFile::kLargestModelPiece)
      by_size.emplace(bytes, entry.device);
  }
  std::set<size_t> chosen;
  for (const auto& [bytes, device] : by_size | std::views::take(JobFile::kMostModelPieces))
    chosen.insert(device);
  return chosen;
}

}  // namespace

JobFile upload_devices(const std::vector<const SimulatedDevice*>& devices, RunTag run, JobPlan& plan,
                       const ControlClient& client, const std::map<NodeId, Member>& nodes,
                       const std::function<void(const std::string&)>& show) {
  const std::set<size_t> apart = choose_models(devices, plan);
  const auto form_of = [&](size_t i) { return devices[i]->stored_form(/*with_model=*/!apart.contains(i)); };

  show("Checking models");
  plan.devices.resize(devices.size());
  parallel_for(devices.size(), usable_cores(), [&](size_t i) {
    const Bytes stored = form_of(i);
    const Model& model = devices[i]->model;
    SimulatedDevice::checked(stored, plan.shot_lengths(i), model.bytes());
    plan.devices[i] = {stored.size(), model.id(), model.version()};
  });

  JobFileUpload upload(client, nodes, run, /*nodes_copy=*/true);
  size_t sent = 0;
  const auto count_one = [&] { show(fmt::format("Sending models: {} of {}", sent++, devices.size())); };
  for (size_t i = 0; i < devices.size(); ++i) {
    if (!apart.contains(i)) count_one();
    upload.append(form_of(i));
  }
  for (const size_t i : apart) {
    count_one();
    plan.devices[i].model_piece = upload.append_piece(devices[i]->model.bytes());
  }
  return upload.finish();
}

}  // namespace seamgrid
