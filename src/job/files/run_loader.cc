#include "job/files/run_loader.h"

#include "base/log.h"

namespace seamgrid {
namespace {

/// A run that an earlier release accepted has room for its streams' windows, but not for all their whole
/// shots.
RunRoom room_of(const PlannedRun& run, std::vector<StreamSizes> sizes, const RunRoom& accepted) {
  RunRoom room = run.plan.room(run.owner, sizes);
  for (StreamSizes& each : sizes) each.most_bytes = each.reserved_bytes;
  RunRoom of_windows = run.plan.room(run.owner, sizes);
  for (auto& [user, need] : of_windows.users) need.largest = room.users.at(user).largest;
  return accepted == of_windows ? accepted : room;
}

}  // namespace

void RunLoader::step(std::shared_ptr<const JobCatalog> catalog) {
  const bool is_new = std::exchange(catalog_, catalog) != catalog;
  std::erase_if(runs_, [&](const auto& run) { return !catalog->is_active(run.first); });
  for (const auto& [id, job] : catalog->jobs) {
    if (!job.current().is_active()) continue;
    std::shared_ptr<Loading>& run = runs_[job.current().tag];
    if (!run) run = std::make_shared<Loading>();
    if (is_new) review(*run);
    if (run->is_busy || machine_.loop().now() < run->rests_until || busy_ == Policy::kLoadsAtOnce) continue;
    if (Work work = next_work(job, *run)) start(id, run, std::move(work));
  }
}

void RunLoader::start(const std::string& job, const std::shared_ptr<Loading>& run, Work work) {
  run->is_busy = true;
  SG_CHECK(++busy_ <= Policy::kLoadsAtOnce);
  pool_->run([this, job, weak = std::weak_ptr(run), work = std::move(work)] {
    std::function<void(Loading&)> then;
    Duration rest{};
    try {
      then = work();
    } catch (const Unavailable&) {
      rest = Policy::kLookAgainAfter;
    } catch (const std::exception& error) {
      log_error("can't load job {}: {}", job, error.what());
      then = [failure = std::string(error.what())](Loading& failed) { failed.failure = failure; };
      rest = Policy::kLoadAgainAfterFailure;
    }
    machine_.loop().post([this, weak, then = std::move(then), rest] {
      --busy_;
      const std::shared_ptr<Loading> loading = weak.lock();
      if (!loading) return;
      loading->is_busy = false;
      loading->rests_until = machine_.loop().now() + rest;
      if (!then) return;
      loading->failure.clear();
      then(*loading);
      review(*loading);
      SG_CHECK(loading->planned || !loading->devices);
    });
  });
}

void RunLoader::review(Loading& run) const {
  if (!run.planned) return;
  const JobPlan& plan = run.planned->plan;
  run.missing.clear();
  run.unstored.clear();
  const auto want = [&](uint32_t device) {
    if (!run.loaded.contains(device)) run.missing.insert(device);
  };
  for (const JobPlan::Entry& entry : plan.entries) {
    if (entry.unlogged || catalog_->share_of_streams == 1 || plan.sizes.empty()) want(entry.device);
  }
  for (const StreamRecord& stream : catalog_->streams) {
    if (stream.job_run != run.planned->tag) continue;
    const uint32_t device = run.planned->places.at(stream.job_stream).device;
    want(device);
    if (!run.stored_models.contains(stream.model_id)) run.unstored.try_emplace(stream.model_id, device);
  }
}

WantedPieces RunLoader::wanted_pieces() const {
  WantedPieces wanted;
  for (const auto& [tag, run] : runs_) {
    if (run->missing.empty()) continue;
    std::ranges::copy(run->planned->plan.pieces_of(run->missing), std::back_inserter(wanted[tag]));
  }
  return wanted;
}

RunLoader::Work RunLoader::next_work(const JobRecord& job, const Loading& run) {
  if (Work work = store_models(run)) return work;
  if (run.planned) return run.devices && run.missing.empty() ? nullptr : load_devices(job.current(), run);
  return [&machine = machine_, job] {
    const auto planned = std::make_shared<const PlannedRun>(
        job, job.current(), std::bind_front(&GeneratorMachine::read, &machine));
    return [planned](Loading& loaded) { loaded.planned = planned; };
  };
}

RunLoader::Work RunLoader::load_devices(const JobRun& record, const Loading& run) {
  return [&machine = machine_, record, planned = run.planned, opened = run.devices, wanted = run.missing] {
    const std::shared_ptr<LoadedDevices> devices = opened ? opened : machine.open_devices(planned, record);
    devices->load(wanted);
    const JobPlan& plan = planned->plan;
    RunNeeds needs{.sizes = plan.sizes};
    if (needs.sizes.empty()) needs.sizes = plan.measure(std::bind_front(&LoadedDevices::model, devices));
    needs.room = room_of(*planned, needs.sizes, record.room);
    return [devices, needs, wanted](Loading& loaded) {
      std::tie(loaded.devices, loaded.needs) = std::tie(devices, needs);
      loaded.loaded.insert(wanted.begin(), wanted.end());
    };
  };
}

RunLoader::Work RunLoader::store_models(const Loading& run) {
  std::map<std::string, uint32_t> wanted = run.unstored;
  std::erase_if(wanted, [&](const auto& model) { return !run.loaded.contains(model.second); });
  if (wanted.empty()) return nullptr;
  return [&machine = machine_, devices = run.devices, wanted] {
    const std::unique_ptr<Files> store = machine.open_models();
    for (const auto& [id, device] : wanted) {
      if (!store->exists(id)) devices->link_model(device);
      if (store->exists(id)) continue;
      // Named by its bytes, whatever the plan has said.
      const Model& model = devices->model(device);
      if (const std::string name = model.id(); !store->exists(name))
        store->replace(name, model.bytes().view());
    }
    return [wanted](Loading& loaded) {
      for (const auto& [id, device] : wanted) loaded.stored_models.insert(id);
    };
  };
}

}  // namespace seamgrid
